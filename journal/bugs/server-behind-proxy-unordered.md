# A recorded server behind a proxy replayed before its client

- **Found by:** a review of the documented limits.
- **How it showed:** the two scripts had no edge at all.
- **Cause:** sockets are paired by their addresses, which a proxy or an address translation changes.
- **Fix:** the remaining sockets are paired by the start of the first request and by time. Each receive is guessed to follow the peer's last earlier send, so a wrong pair adds only order that really held. Offsets are not used, since an HTTP proxy changes them.
- **Limits and cost:** a proxy that ends TLS or rewrites the path still hides the pair. One that pools its connections hides all clients but the first.
- **Test:** `indirect_test.go` in `analysis/causal`.
