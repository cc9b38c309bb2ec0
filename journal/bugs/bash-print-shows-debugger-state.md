# `print` in bash showed the state of the debugger's own commands

- **Found by:** An independent test of the clients.
- **Symptom:** `$?` was always 0, `PIPESTATUS` was `0`, and `$*` was joined by a space whatever `IFS` was.
- **Cause:** The copy ran the debugger's settings and its search for secrets before it expanded the word.
- **Fix:** The word comes first, `IFS` stays, and the first command saves `$?`, `$-` and `PIPESTATUS`.
- **Cost:** None.
- **Test:** `TestPrintShowsTheSpecialParametersOfTheScript`.
