# The snapshot budget ignored a control group's limit

- **Found by:** A review of the documented limits.
- **Symptom:** Not reproduced. A container could end a debugging session.
- **Cause:** The budget was an eighth of the machine's memory.
- **Fix:** It is an eighth of the lowest limit of the control group and its ancestors, if that is less.
- **Test:** `TestMemoryLimitIsTheLowestOfTheAncestors`.
