# A refused gRPC call was missing from `history` and had no edge

**Found by** a rerun of an independent test's reproducer, which failed in one of seven runs on busy cores.

**Symptom.** An `etcdctl` request that etcd refused was in no list, had no edge, and did not count as undecoded.

**Cause.** One thread's receipt of the error was recorded before the exit of another thread's send. The decoder ended the call when it had only the header, and then ignored the request.

**Fix.** A call that the server ends before it has a request stays open until the request is added or the client ends it. A request whose send began after the error is still ignored, since the server refused the call by its header.

**Cost.** None was measured.

**Test.** `TestErrorThatIsRecordedBeforeItsCall`.
