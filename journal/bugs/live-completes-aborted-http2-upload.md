# `--live` sent an aborted HTTP/2 upload as a complete, empty one

- **Found by:** an independent test of the connectors. The replay said `reproduced`.
- **Cause:** a request that had not ended was formatted like any other, with no body.
- **Fix:** one that got no response is not forwarded, as in HTTP/1.1.
- **Test:** `TestAbortedHTTP2UploadIsNotForwarded`.
