# A Lua loop cost the index 5 ms for each call

**Found by** an independent test of the connectors.

**Symptom.** The replay of 50,000 `EVALSHA` calls of a loop around `RPOP` had not started after 60 s.

**Cause.** Listing the paths assumed that each result is true, and so ran the loop to its limit of 50,000 steps.

**Fix.** A path is given up after 64 unknown conditions, since there are then too many paths anyway.

**Cost.** The replay of 12,500, 25,000 and 50,000 calls takes 7, 14 and 32 s on two busy cores, against 4, 7 and 14 s with 318a2d51. A bounded loop such as `for i = 1, 50` is as slow as before.

**Failed attempts.** A limit of 16 also made that loop fast. An independent check showed that the live replay of a script with 20 slots then diverged, because its keys were unknown.

**Test.** `TestLoopOverUnknownResultsEndsEarly` in `internal/analysis/protocol/redis/lua`.
