# `continue` to a host with a fast wall clock ran the other hosts past the breakpoint

- **Found by:** an independent test of the core.
- **Symptom:** `break call sendto` and `continue`, with the second host 5 s ahead. The writer stood before its request to an unrecorded server, while another script had already read the effect from a file.
- **Cause:** the hit was dated by the wall clock of its own host, and became the limit of times by that of the first host.
- **Fix:** the player orders targets, limits and rewinds by the common clock of `infer.HostClock`, which ignores wall clocks. Each mark keeps its monotonic time for that. Wall time is only displayed.
- **Cost:** one more varint for each mark of a cached timeline. A host that no store has measured is placed by its first wall-clock sample.
- **Test:** `TestStopsDoNotDependOnWallClocks/fast_host`, and `test/reproducers/testdata/debugger/debugger-continue-overruns-for-fast-host`.
