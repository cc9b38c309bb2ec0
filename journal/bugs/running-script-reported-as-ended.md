# `why` said that a running script had ended

An independent test of the on-call commands found it. It denied a race with a script that `ps` showed as still running. For the same reason it did not find a running holder of a file lock.

**Cause.** The last event of the root process counted as the end of the script.

**Fix.** `lifetimes.go` has one definition of when a process ran. Without a recorded end it lasts until the end of the recording, with its open files and unfinished calls, and a script lasts as long as any descendant.

**Tests.** `TestProcessWithoutRecordedEndHasNotEnded`.
