# An earlier recording of a copy within one file diverged

- **Found by:** the author of [the fix](copy-within-file-writes-extra-bytes.md) that caused it.
- **Symptom:** a recording of 0.3.0 diverged at an oversized `copy_file_range` within one file.
- **Cause:** the hook also runs at replay, and the fix changed its reads without a feature bit. So recordings with equal features have either sequence.
- **Fix:** for those features, replay looks ahead at the recorded reads and passes their size to the hook. No other code that runs at replay had changed since 0.3.0; sites are patched from the recording.
- **Cost:** the events of such a copy are decoded twice.
- **Test:** `TestCopyWithinFileOfEarlierReleasesReplays`.
