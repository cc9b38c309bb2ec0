# check did not let a lease expire whose deadline had another encoding

- **Found by:** an independent test of the commands for on-call engineers.
- **Symptom:** `fixed` for a lease in a row whose deadline was a binary parameter, or a text with a negative UTC offset.
- **Cause:** a regular expression searched the request, and ignored the offset.
- **Fix:** offsets, the script's `TZ` and binary parameters are decoded. In any encoding, a SQL write with a comparison is a lease if the script read the wall clock directly before it. So is a lock in a key or a file that another script reads directly before the clock.
- **Tests:** `TestLeaseExpiresInAnyEncoding`, `TestLockWhoseValueIsComparedWithTheClockExpires`, `TestStoredTimesAreDecoded`.
