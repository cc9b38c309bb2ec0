# A Lua loop cost the index 5 ms for each call

**Found by** an independent test of the connectors.

**Symptom.** The replay of 50,000 `EVALSHA` calls of a loop around `RPOP` had not started after 60 s.

**Cause.** Listing the paths assumed that each result is true, and so ran the loop to its limit of 50,000 steps.

**Fix.** A path is given up after 16 unknown conditions inside loops. The same replay now ends after 5 s.

**Cost.** A loop with 17 to 63 such conditions was decoded, and now may have written any key.

**Test.** `TestLoopOverUnknownResultsEndsEarly` in `internal/analysis/protocol/redis/lua`.
