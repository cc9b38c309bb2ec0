# A live replay sent requests that an HTTP/2 server had refused

- **Found by:** an independent test of the clients.
- **Symptom:** nginx refused complete requests with `GOAWAY`, and curl repeated them. The replay sent both, so 20 `POST` requests took effect 30 to 35 times, and it said `reproduced`.
- **Cause:** only a request that had not ended was marked as aborted.
- **Fix:** a request or a gRPC call that `GOAWAY` or `REFUSED_STREAM` ends without a response is aborted too, and is not sent.
- **Test:** `TestRequestThatAnHTTP2ServerRefusedIsNotForwarded`.
