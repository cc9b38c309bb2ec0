# A killed store kept a removed run's events in the summarizer's cache

The fault scenario `removal` found the payload of a removed run in `summarize/recordings/ID/pack1`. The child process that summarizes a large
run deletes its cache when it has finished, and the store had been killed before that. The file stayed until the next large run.

A store now deletes that cache when it starts, and after each end of the child. The child that describes failures had the same fault if it
alone was killed, so its parent now deletes its cache too. `TestRestartedStoreDeletesTheEventsThatItsChildrenCached` covers the restart.
