# An audit of thousands of keys lost the writer of the one that it reported

- **Found by:** Independent test of the cluster under faults.
- **Symptom:** Beyond 4,096 uses the oldest keys became coarse, also the one in the error message.
- **Cause:** Only `why` told the summary which keys the message names.
- **Fix:** A summary that has dropped keys is made a second time, and keeps those that the script's last output names.
- **Cost:** Such a failed script is decoded twice.
- **Test:** `TestFailureThatHasReadThousandsOfKeysHoldsTheWriterThatItNames`.
