# The body of `GET /kv/db/password` was not masked

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A bare value was shown, although the same request to Redis or etcd masked it.
- **Cause:** The rule looked at the end of the request, which in HTTP is a header.
- **Fix:** The path of the last request decides, for the body of a `PUT` and of a response with status 200.
- **Test:** `TestSecretOfAnExchangeIsMasked`.
- **Cost:** None. With pipelined requests, only the last path counts.
