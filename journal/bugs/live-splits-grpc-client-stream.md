# `--live` sent each message of a gRPC client stream as a call of its own

- **Found by:** an independent test of the connectors. The replay said `reproduced`.
- **Cause:** the decoder makes a request of each message.
- **Fix:** the replay is refused if an undecoded call has several messages and one has no reply of its own. Forwarding whole streams would be a new feature.
- **Test:** `TestGRPCClientStreamIsRefused`.
