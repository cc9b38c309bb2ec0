# A move back left the scripts of a host with a slow wall clock in the future

- **Found by:** an independent test of the core.
- **Symptom:** `goto` an earlier access, with the second host 5 s behind. The writer stood before its request to an unrecorded server, while another script had already read the effect from a file.
- **Cause:** the rewind compared marks, which are dated by the wall clock of their own host, with a time by that of the first host.
- **Fix:** the player orders targets, limits and rewinds by the common clock of `infer.HostClock`, which ignores wall clocks. Each mark keeps its monotonic time for that. Wall time is only displayed.
- **Cost:** one more varint for each mark of a cached timeline. A host that no store has measured is placed by its first wall-clock sample.
- **Test:** `TestStopsDoNotDependOnWallClocks/slow_host`, and `test/reproducers/testdata/debugger/debugger-rewind-keeps-skewed-host`.
