# An invalid `EXPIRE` of a script succeeded in a live replay

- **Found by:** an independent test of the fix for [failed scripts](live-lua-sees-postponed-deadline.md).
- **Symptom:** a script that had failed at `EXPIRE key 150.5 GT` or `EXPIRE key 500 GT NX` diverged.
- **Cause:** the prelude rounded the amount and dropped further options.
- **Fix:** it rewrites only a positive integer, and passes all options on.
- **Test:** `TestScriptFailsAtAnInvalidConditionalExpire`.
