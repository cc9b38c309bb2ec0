# Open: a live replay misses the time to live that a script gives an undeclared key

- **Found by:** an independent test of the clients.
- **Symptom:** a script sets `PEXPIRE` on keys that it reads from a set, and a later `GET` that found one expired diverges. A key that `SWAPDB` had moved never expired, with the status `reproduced`.
- **Cause:** only the keys that a request names are postponed and deleted.
- **Partial fix:** the expiring keys are followed through `SWAPDB`, within the [limit on indirect uses](live-undeclared-read-sees-expired-key.md). `TestKeyExpiresAfterASwapOfDatabases` shows it.
- **Still open:** the keys of the script are known only when it runs, but the deletions are planned before the replay. A prelude would have to postpone and report them.
- **Test:** `TestUndeclaredKeyOfAScriptExpiresAsRecorded` in `internal/replay/live` is expected to fail.
