# Six more rival sources reversed confident edges

- **Found by:** an independent check of the fixes for rival sources, with a fuzzer that delays and drops requests.
- **How it showed, and the fixes:**

| Reversed edge | Cause | Fix |
|---|---|---|
| `SET NX` before an earlier read of its value | An absence after an expiry or an unanswered `RENAME` ruled out that the value was the initial one | Only an observation without such a rival does |
| A read of an expired key before the `RENAME` that created it | The destination did not inherit the time to live | It may expire, as that of `COPY` does |
| A waiter before the holder of its lock | The server had ended the session before its client closed it | An unanswered release is a rival from the time of its acquisition |
| A `GET` before an earlier `PUT` | The server added a member to a later, unanswered `PUT`, so the response seemed to be the initial state | On such a server any unanswered write is a rival |
| An etcd put with `ignore_value` before an unanswered put (`proven`) | The revision of the value's first read was taken for that of its write | No revision is recovered on such a key |
| A `SETNX` after the `DEL` of an earlier holder | The lock counted as held although another script had deleted it | Any delete ends it |

- **Measured** by that check before these fixes: its fuzzer had 27 reversed confident edges, against 113 at `0a5ccfe`.
- **Not a bug:** 13 of the 14 SQL traces of that fuzzer have an edge from a `COMMIT` that was sent and never arrived. The end of its connection released the lock, so the order is true.
- **Test:** `rivals_test.go` in `analysis/causal`.
