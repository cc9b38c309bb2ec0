# An alias of `redis.call` hid a choice from a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** a script that called `SPOP` or `TIME` through an alias, or named the command in `ARGV`, was `reproduced` with another member or time.
- **Cause:** a script was examined only if its text had `call(` with the name as a literal.
- **Fix:** if a script has any other use of `call`, a name also counts in an argument of the request, or in a literal that is not a later argument of a call.
- **Cost:** such a script, if its paths cannot be followed, is `undecided` with an argument such as `time` too.
- **Test:** `TestIndirectChoiceOrOrderLeavesTheStateUndecided`.
