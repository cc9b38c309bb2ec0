# A live replay executed `LOAD DATA LOCAL` twice

- **Found by:** an independent test of the clients.
- **Symptom:** in autocommit mode the rows got the IDs 4 and 5 in place of 1 and 2, with the status `reproduced`.
- **Cause:** the OK packet after the request for the file was compared with its status flags. A trial runs in a transaction, so it differed and was undone, after it had drawn IDs.
- **Fix:** the result starts after the request for the file, so its status is ignored like any other.
- **Test:** `TestStatusAfterALocalFileIsNotCompared`.
