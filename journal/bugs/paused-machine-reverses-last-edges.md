# The last requests after the pause of a virtual machine were ordered too early

**Symptom.** A host was paused with all of its clocks, and its script ended within a second of resuming. Those requests got `likely` edges to ones that another host had made during the pause.

**Cause.** No clock of the guest shows the pause, so the [correction after a suspension](suspended-host-reverses-edges.md) fails. Only the next probe of a store does, and the run had been saved by then.

**Fix.** The last End of a script waits for one round trip to the nearest store, and is saved with that sample. The events before it do not wait. Without an answer in 0.4 s, a marker makes the time after the last sample unbounded, so its edges to other hosts are guesses.

**Rejected.** A segment of its own for the sample would give a run that was sealed at its end a second recording. Unbounded times after every last sample would lower the edges of all earlier recordings.

**Wrong guess.** One sample did not suffice at first: the paused host could be the one that related this store to the others, and the jump was then blamed on the store.

Asking the stores in turn held the End for 0.2 to 0.4 s if the nearest had just stopped, although a lost tail may be only 250 ms. Three are asked at once.

**Limit.** Recordings of earlier releases, and the last 3 s of a host that is lost or still running, assume that there was no pause.

**Tests.** `TestBoundCoversAPauseAfterTheLastSample` and `TestEndOfAScriptIsFollowedByAClockSample`.
