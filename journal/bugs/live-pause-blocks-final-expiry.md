# The last deletions of a live replay failed on a paused or stopped Redis

- **Found by:** an independent test of [an earlier fix](live-keeps-expired-lock.md).
- **Symptom:** exit status 4 after a recorded `CLIENT PAUSE` or `SHUTDOWN`, if a key had a time to live.
- **Cause:** the deletion of expired keys follows the last request, and needs a server that accepts writes.
- **Fix:** `CLIENT UNPAUSE` precedes it after a recorded pause, also with the login of that pause. A pause of all commands would block `CLIENT UNPAUSE` too, so it is forwarded with a timeout of 0. The deletion's error is ignored after a forwarded `SHUTDOWN`, and the status is `undecided` again.
- **Cost:** the scratch server does not stay paused.
- **Limit:** a pause of writes remains if its login may send `CLIENT PAUSE` but not `CLIENT UNPAUSE`.
- **Rejected:** leaving out the deletions, since expired keys would remain under `reproduced`.
- **Tests:** `TestExpiredKeysAreDeletedAfterAPauseOfWrites`, `TestShutdownAfterAnExpiringKeyIsUndecided`, `TestPauseOfAllCommandsDoesNotFailTheReplay`, `TestPauseOfWritesIsEndedWithItsOwnLogin`.
