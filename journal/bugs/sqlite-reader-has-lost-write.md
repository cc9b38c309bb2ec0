# A reader of SQLite had a lost write

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** Its `openat` of the write-ahead log was marked "lost write".
- **Cause:** Every `O_CREAT` of a file that had ever been absent was a write.
- **Fix:** It is none while the file exists, and an open without content cannot be overwritten.
- **Test:** `TestOpenThatStoresNothingIsNoLostWrite`.
- **Cost:** None known.
