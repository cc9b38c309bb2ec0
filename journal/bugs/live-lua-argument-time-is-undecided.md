# Open: the argument `time` makes a live replay of a Lua script undecided

- **Found by:** an independent test of the rules for [choices in Lua scripts](live-lua-alias-hides-choice.md), of which it is a regression.
- **Symptom:** a script with an alias of `redis.call` gets the field name `time`, and the replay is `undecided`.
- **Cause:** with an alias, `listChoiceNames` takes each argument for a possible command.
- **Why it stays:** undoing the rule brings back `reproduced` with a false state, which is worse. No fix was attempted.
- **Test:** `TestScriptWithAnAliasGetsTheArgumentTime`, which is expected to fail.
