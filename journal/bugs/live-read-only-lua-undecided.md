# A Lua script that only reads made a live replay undecided

- **Found by:** an independent test of [an earlier fix](live-script-takes-other-branch.md).
- **Symptom:** a script with reads, `TIME` and a loop gave `undecided` with an identical state.
- **Cause:** a script whose paths cannot be followed counted as writing.
- **Fix:** a script hides no choice if each of its calls names a listed read command with a literal.
- **Limit:** any other occurrence of `call`, or of `redis` as a value, even in a comment, still counts as a possible write.
- **Test:** `TestScriptThatHidesAChoiceLeavesTheStateUndecided`.
