# After the wall clock was set back, a stop showed an effect before its cause

- **Found by:** an independent test of the core.
- **Symptom:** `goto` an access, after which the clock of the only host was set back by 60 s. The writer stood before its request to an unrecorded server, while another script had already read the effect from a file.
- **Cause:** the other processes were limited by wall time, so the events after the step counted as earlier.
- **Fix:** the player orders targets, limits and rewinds by the common clock of `infer.HostClock`, which ignores wall clocks. Each mark keeps its monotonic time for that. Wall time is only displayed.
- **Cost:** one more varint for each mark of a cached timeline. A host that no store has measured is placed by its first wall-clock sample.
- **Test:** `TestStopsDoNotDependOnWallClocks/step_back`, and `test/reproducers/testdata/debugger/debugger-runs-ahead-after-clock-step`.
