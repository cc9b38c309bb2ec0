# A live replay compared the order of copied rows

- **Found by:** an independent test of the clients.
- **Symptom:** `COPY ... TO STDOUT` diverged if the scratch table stored the same rows in another order.
- **Cause:** only `DataRow` messages were sorted.
- **Fix:** `CopyData` messages are sorted too, without the header that the first row of the binary format carries.
- **Test:** `TestCopiedRowsAreComparedInAnyOrder`.
