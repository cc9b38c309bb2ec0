# A test erased a host before its run was saved

On a loaded machine, `TestLocalClusterWithAnotherHostNameMarksNoLaterRun` timed out while it waited for a run to become `unknown`.
`record` returns before the stores have the last events, and the test erased the agent and its rings at once.
The run then had a `lost_tail` gap as well as the process `lost_host`, so its state was `lost`, which is correct. No loss was hidden.

The test now waits until the run has `succeeded` before it erases the host. Its assertions and timeouts are the same.
With 30 copies at once on 4 cores, 47 of 60 executions had failed (with a diagnostic limit of 15 polls, one a second), all with both gaps.
After the change, 0 of 30 failed.

Two similar assumptions, found by reading, are also gone: that `ls` lists a run as soon as `record` returns,
and that a store's lease file has its content as soon as it exists.
