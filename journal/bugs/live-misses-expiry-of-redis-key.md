# A key did not expire in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** `EXISTS` diverged after an expiry if the recorded user could not call `EVAL`, or if `MOVE` or `RESTORE` had created the key.
- **Cause:** the refusal of the replay's own scripts was ignored, and those two commands were not known to give a time to live.
- **Fix:** a refused script is repeated as the default user, and a divergence names the cause if that fails too. The keys of `MOVE` and `RESTORE` expire like others, and `ABSTTL` is made relative.
- **Cost:** for a named user, one more round trip before a request on an expiring key, and a connection for each refused script.
- **Test:** `TestKeyExpiresForARestrictedUserAndAfterATransfer`.
