# A bound password was shown if a function or `OR` stood between it and its column

- **Found by:** independent test of the clients. Release 0.3.0 has it too.
- **Symptom:** `grep` showed the parameter of `password = crypt($1, password)`, of `coalesce($1, password)` and of `INSERT ... SELECT`.
- **Cause:** masking used the operands of the parser of footprints, which keeps only bare values.
- **Fix:** `VisitParameterColumns` reads the tokens after `=` and in the rows of an insertion. It follows the first argument of a function, and all those of `coalesce`, `ifnull` and `concat`. An independent test of that fix added `CASE`, `||`, `<>`, a row and a column on the right, and a second one casts and `trim(password)`.
- **Cost:** the search for secrets reads each statement with parameters once more: 1.9 s of CPU time instead of 1.0 s for `dump` of 30,000 statements, in one run. The argument of `token = f($1)` is [masked even if it is no secret](function-argument-masks-ordinary-value.md).
- **Test:** `TestParameterIsFollowedToItsColumn`.
