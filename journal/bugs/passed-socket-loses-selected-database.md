# A passed connection lost its selected database

- **Found by:** A tester, before a release.
- **Symptom:** A write to database 3 was ordered against the same key in database 0.
- **Cause:** The decoder of the receiver started without the requests of the sender.
- **Fix:** A connection on which the sender has sent is treated like one that began in a gap.
- **Test:** `TestPassedSocketOfAnotherDatabaseHasNoKeys`.
- **Cost:** Its requests have no keys, unless they are HTTP/1.
