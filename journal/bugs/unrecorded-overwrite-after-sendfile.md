# Output was called exact although an unrecorded process overwrote the source of a `sendfile`

- **Found by:** the review that found [the recorded case](file-changed-after-sendfile.md).
- **Symptom:** a slow reader gets what an unrecorded process wrote to the file after the `sendfile`. The replay prints the earlier bytes without a notice.
- **The bytes cannot be known:** the write can follow the script's end, so the recording is identical with and without it. A private copy would change what the reader gets.
- **Fix:** every transfer from a file to a stream that is no regular file makes the output inexact. The search for recorded overwrites is deleted.
- **Cost:** a script with such a transfer gets the notice even if nothing changed. Its status stays `reproduced`.
- **Tests:** `TestUnrecordedOverwriteAfterSendfileIsReported` and `TestSendfileToARegularFileIsExact`.
