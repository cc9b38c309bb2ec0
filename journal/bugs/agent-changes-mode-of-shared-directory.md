# The agent changed the mode of a shared directory

Found by the second test of the operator's tools. With `ring_directory = "/dev/shm"` or `spool_directory = "/var/spool"`, it would deny other services access.

**Cause.** It set the mode of any directory that its user owned.

**Fix.** It refuses to start if it would have to change the mode of a directory with files of others, or of `/dev/shm`, `/tmp` or `/var/tmp`.
The first version took the agent's own sockets for such files (`TestDirectoryOfTheSocketCanHoldTheRings`).

**Test.** `TestAgentLeavesASharedDirectoryAlone`.
