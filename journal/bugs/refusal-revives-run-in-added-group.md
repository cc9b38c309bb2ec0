# A saved refusal revived its run in an added group

**Found by** review of the documented limits.

**How it showed.** An agent died before it had deleted a saved refusal. After `rm` and `add-group`, the next agent saved it again, as a run that never expires.

**Cause.** The stream went to the new group, which had no tombstone.

**Fix.** An agent asks all groups before it saves a refusal from before its start.

**Cost.** Such a refusal waits for up to 5 s if a group is down, and is then saved.

**Test.** `TestRemovedRefusalDoesNotReturnInAnAddedGroup`.
