# `verify` failed while a repetition expired

- **Found by:** Independent test of the stores.
- **Symptom:** It waited 10 s, and reported intact stores as failed.
- **Cause:** It resolved the name once.
- **Fix:** It starts over, as `export` does. That alone still failed, since 10 s are two passes of the maintenance and the second attempt met the next expiry. A read no longer waits for a stream that has a tombstone.
- **Test:** `TestVerificationStartsOverIfARepetitionExpires`.
- **Cost:** None.
