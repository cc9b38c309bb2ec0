# A guess ignored the value that a failed Lua script had stored

**Found by** an independent check of the order of refused Redis commands.

**Symptom.** An `INCR` that returned 106 was guessed to precede the script that had stored 105 before its error.

**Cause.** A write that may not have applied lost its value before the search, which then followed the estimated times.

**Fix.** If only one such write had the observed value, no other write had it, and the times allow it, the search presumes that it is the source. The grades do not use that.

**Cost.** None was measured: 1,618 histories of the fault fuzzer on Redis and PostgreSQL had 2,351 reversed guesses both before and after.

**Test.** `TestIncrementFollowsTheFailedScriptThatItShows`.
