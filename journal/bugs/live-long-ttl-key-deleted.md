# A live replay deleted a key with a lifetime of 100 years

**Found by** an independent test of the connectors.

**Symptom.** The preloaded field of a scratch hash was gone after a replay that said `reproduced`.

**Cause.** Deadlines were postponed by 200 years, and any lifetime over 95 years was taken for a postponed one.

**Fix.** They are postponed by 9e13 ms, and only a deadline near that counts as postponed.

**Failed attempts.** With 4e15 ms, Lua's `tostring` gave a remaining lifetime an exponent, which Redis rejected. An independent check of the fix found that.

**Test.** `TestKeyWithVeryLongLifetimeIsKept` in `internal/replay/live`.
