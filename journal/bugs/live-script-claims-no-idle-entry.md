# Open: `XAUTOCLAIM` in a Lua script diverges in a live replay

**Found by** an independent check of a fix.

**Symptom.** The script claims no entry on the scratch server, so its reply differs.

**Cause.** A replay skips the time for which the entries were idle. For a plain command, the entries that it returned are backdated. The reply of a script need not show which entries it claimed.

**Not attempted.** A fix must keep the recorded delivery time of each pending entry, also of those that scripts deliver.

**Test.** `TestScriptClaimsAnIdleEntry` in `internal/replay/live` is expected to fail.
