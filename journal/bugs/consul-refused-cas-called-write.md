# A refused check-and-set of Consul counted as a write

- **Symptom:** `why` said that a script had written a key although Consul had answered its `PUT ...?cas=` with the status 200 and the body `false`.
- **Cause:** every 2xx status acknowledged a write.
- **Fix:** that body refuses a `PUT` or `DELETE` with `cas`, `acquire` or `release`. Without them the outcome is unknown, unless the request's own body was `false`.
- **Left:** against a real Consul, `why` lists the other script's write as a step, and names no cause.
- **Test:** `TestReplyOfFalseAcknowledgesNoWrite`.
