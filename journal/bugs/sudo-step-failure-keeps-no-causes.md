# A failure kept no writer of what its step had read

- **Found by:** Independent test of the stores.
- **Symptom:** `sudo sh apply.sh || exit 1` failed on a value whose writer then expired, and was in no export.
- **Cause:** A step was a start of its own, which counted as passed.
- **Fix:** A summary, a stream group and a selected part include the steps of their script (`event.ProcessTree`).
- **Cost:** Version 10 of the index, which each store builds again.
- **Test:** `TestFailureHoldsTheWriterOfWhatItsStepHasRead`.
