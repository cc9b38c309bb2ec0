# Open: `unrecorded-overwrite-after-sendfile`

- **Found by:** the review that found [the recorded case](file-changed-after-sendfile.md).
- **Symptom:** a slow reader gets what an unrecorded process wrote to the file after the `sendfile`. The replay prints the earlier bytes without a notice.
- **No fix is possible:** the write can follow the script's end, so the recording is identical with and without it. A private copy would change what the reader gets.
- **Test:** `TestUnrecordedOverwriteAfterSendfileIsReported` is expected to fail.
