# The password of `MIGRATE` was shown

- **Found by:** independent test of the clients. Release 0.3.0 has it too.
- **Symptom:** with `AUTH` the word `KEYS` was masked in its place, and with `AUTH2` nothing was.
- **Cause:** the pattern expected a length of 4 for `AUTH2`, and a user after every `AUTH`.
- **Fix:** the pattern has both lengths, and takes the first argument of an `AUTH` that follows a timeout, `COPY` or `REPLACE`. A timeout of 2 or 3 ms still reads as the version of `HELLO`.
- **Failed attempt:** without a check of what follows the password, `HELLO 3 SETNAME 4711 AUTH user password` showed its password, as an independent test found.
- **Cost:** none.
- **Test:** `TestPasswordOfMigrateIsMasked`.
