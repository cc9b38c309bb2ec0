# A live replay kept a key that had expired

- **Found by:** an independent test of the clients.
- **Symptom:** a lock expired during the run and no later request used it. The replay said `reproduced`, and the scratch server still had the lock.
- **Cause:** a key was deleted only before a request that used it.
- **Fix:** after the last request, the Redis keys and the keys of etcd leases whose recorded deadline precedes the last reply are deleted, in a new session with the recorded login.
- **Cost:** one more connection for each login that set a time to live.
- **Limit:** the keys remain if the run has changed the password of that login.
- **Tests:** `TestKeysThatExpiredBeforeTheLastRequestAreDeleted`, `TestEtcdKeyWhoseLeaseEndedBeforeTheLastRequestIsDeleted`.
