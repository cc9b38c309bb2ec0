# A padded TLS alert counted as a request

**Found by** an independent test of the fix for [interrupted TLS writes](interrupted-tls-write-hides-requests.md). No release had the bug.

**Symptom.** With `RecordPadding` in `openssl.cnf`, the `close_notify` of TLS 1.3 became an undecoded request, and `peers` said that a write did not complete.

**Cause.** An alert has the record type of data in TLS 1.3, and was recognized only by its size without padding.

**Fix.** OpenSSL pads alerts like the encrypted handshake, whose record sizes thus give a multiple of the block size. Complete records whose sizes divide it are no evidence of a write.

**Limit.** With padding, a write of that size is missed if the script is killed between its send and the return of `SSL_write`. An alert that a callback pads by an irregular amount still counts as a request.

**Test.** `TestPaddedTLSAlertIsNoRequest` in `internal/analysis/traffic`.
