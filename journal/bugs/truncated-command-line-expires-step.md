# Steps whose command lines differed only after 16 KiB expired

- **Found by:** Independent test of the core.
- **Symptom:** Three steps had 800 device names and then their action. The last failed, and the other two expired as its repetitions.
- **Cause:** `record` cuts the registered command line at 16 KiB, and retention compared what was left.
- **Fix:** `record` appends a hash of the omitted part. A command line that an earlier release has cut equals no other.
- **Cost:** Repetitions that an earlier release has cut, or whose omitted part has a date, expire only once the name is in use for ten retention periods.
- **Test:** `TestAbridgedCommandLinesDifferIfTheirOmittedPartsDo`, `TestCommandLineThatAnEarlierReleaseTruncatedIsNoRepetition`.
