# Open: `irregular-tls-alert-counts-as-request`

- **Found by:** a review of [the fix for padded alerts](padded-tls-alert-becomes-request.md).
- **Symptom:** a TLS 1.3 alert that a callback pads by an irregular amount counts as an undecoded request.
- **Cause:** such an alert has the record type of data and any size. It leaves the same recording as a write whose process is killed before `SSL_write` returns.
- **Fix:** none was built. Ignoring the record would hide such [interrupted writes](interrupted-tls-write-hides-requests.md), which can take effect.
- **Test:** `TestTLSAlertWithIrregularPaddingIsNoRequest` in `internal/analysis/traffic` is expected to fail.
