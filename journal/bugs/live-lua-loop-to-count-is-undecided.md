# Open: a Lua loop up to a variable makes a live replay undecided

- **Found by:** an independent test of the rules for [choices in Lua scripts](live-lua-alias-hides-choice.md), of which it is a regression.
- **Symptom:** `local count = #names; for i = 1, count do` over the result of `SMEMBERS` gives `undecided`, although both servers have the same keys.
- **Cause:** `mayUseOrder` reads the text, and takes any other limit than `#names` for a part of the array.
- **Why it stays:** undoing the rule brings back `reproduced` with a false state, which is worse. No fix was attempted.
- **Test:** `TestScriptThatDeletesAllMembersUpToTheirCount`, which is expected to fail.
