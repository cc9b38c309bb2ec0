# The last deletions of a live replay failed on a paused or stopped Redis

- **Found by:** an independent test of [an earlier fix](live-keeps-expired-lock.md).
- **Symptom:** exit status 4 after a recorded `CLIENT PAUSE` or `SHUTDOWN`, if a key had a time to live.
- **Cause:** the deletion of expired keys follows the last request, and needs a server that accepts writes.
- **Fix:** `CLIENT UNPAUSE` precedes it after a recorded pause. Its error is ignored after a forwarded `SHUTDOWN`, and the status is `undecided` again.
- **Cost:** the scratch server does not stay paused.
- **Open:** a pause of all commands also blocks `CLIENT UNPAUSE`. So the error remains, as it does if the login may not send that command. Leaving out the deletions was rejected, since expired keys would remain under `reproduced`.
- **Tests:** `TestExpiredKeysAreDeletedAfterAPauseOfWrites`, `TestShutdownAfterAnExpiringKeyIsUndecided`. `TestPauseOfAllCommandsDoesNotFailTheReplay` is expected to fail.
