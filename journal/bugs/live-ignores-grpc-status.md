# `--live` took any two gRPC errors for equal

- **Found by:** an independent test of the connectors. The replay said `reproduced`.
- **Cause:** both became status 400 with an empty body, and `grpc-status` was dropped.
- **Fix:** it is kept and compared.
- **Test:** `TestGRPCStatusIsCompared`.
