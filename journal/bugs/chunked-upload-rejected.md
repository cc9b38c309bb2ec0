# An upload that was cut off "may have taken effect"

- **Symptom:** nginx answered 413 and closed the connection during a chunked upload. `why` said that it had closed it with no reply, and that the upload may have taken effect.
- **Cause:** a request without its end looked like a complete one without a response.
- **Fix:** the HTTP/1 decoder marks it, and `why` says that the script had not sent all of it and read no reply. Its outcome stays `unknown`, since a server may store a part.
- **Test:** `TestUploadThatWasCutOffHasNoUnknownOutcome`.
