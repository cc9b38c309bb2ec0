# A live replay kept a key whose expiry a script had watched

- **Found by:** an independent test of the clients.
- **Symptom:** a script watched a leased etcd key until its deletion and sent nothing more. The replay was `reproduced`, and the scratch service still had the key.
- **Cause:** the last deletions covered the deadlines before the last reply, and a watch event is no reply.
- **Fix:** they cover those before the last notification too, in etcd and Redis.
- **Test:** `TestKeyThatExpiredBeforeTheLastNotificationIsDeleted`.
