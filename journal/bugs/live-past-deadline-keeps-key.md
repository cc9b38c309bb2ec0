# A live replay kept a key whose absolute deadline had passed

- **Found by:** an independent test of the clients.
- **Symptom:** after `GETEX` or `SET` with a past `EXAT` the key stayed, with the status `reproduced`. A read in the same transaction diverged.
- **Cause:** the deadline became `PX 1`, which was then postponed.
- **Fix:** a past deadline stays in the past, also that of `RESTORE`, unless a later request found the key.
- **Failed attempt:** without that exception, a client whose clock is ahead of the server's diverged, as `TestKeysExpireAsRecorded` showed.
- **Test:** `TestPastDeadlineDeletesTheKey`.
