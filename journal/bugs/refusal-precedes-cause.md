# Refusals, timeouts and requests without a footprint replayed before their causes

- **Found by:** Independent test of the connectors.
- **Symptom:** A refused connect preceded the `SHUTDOWN`, an `OOM` the write that filled the memory, and a refused lock or login the request that held it. So it was with `SET @@GLOBAL`, `DROP INDEX`, `FETCH`, `XA COMMIT` and the lock service of etcd. Each replay said `reproduced`.
- **Cause:** Only footprints made edges, and a request that a decoder did not model had none that conflicted.
- **Fix:** One rule below the decoders, `peer_order`, keeps each use of a peer on its recorded side of a failure and of any request that may use state which it does not name. The decoders still model none of these cases, so `why` names no cause from them.
- **Rejected:** A footprint for each case, which would leave the next ones. Sorting all requests of a peer with the transfers of brokers, which would hold those of a busy store in memory.
- **Test:** `TestRedisRequestFollowsAnUnnamedCause`, `TestSuccessFollowsTheEndOfARefusal`, `TestStatementFollowsOneWithoutAKnownEffect`, `TestFailedConnectFollowsTheLastRequestToItsMachine`, `TestResetFollowsARequestThatWasSentDuringTheWait`.
- **Cost:** a mixed run of 3 hosts and 30 s has 45,244 edges instead of 43,211 (+4.7%). In 3 alternating runs the index took 1.4 to 1.7 s (before: 1.4 to 1.8 s) and the replay 6.8 to 7.9 s (before: 7.2 to 8.4 s).
