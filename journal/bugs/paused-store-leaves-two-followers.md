# A paused store left two followers

**Found by** freezing the store that follows a run until another had taken over.

**Symptom.** After the store resumed, both followers saved a pack and built an index of the whole run.

**Cause.** Nothing ended a follower but the end of the run.

**Fix.** A follower's name starts with a term, one above those of the windows that it finds. It ends when it sees a window of a greater follower, or lacks one of its own, and removes its unpublished windows.
The order needs no clock, and it also decides between two that start at once.

**Test.** `TestResumedFollowerYieldsToItsSuccessor`, `TestResumedFollowerEndsIfItsWindowsWereRemoved`, `TestOneOfTwoSimultaneousFollowersYields`.
