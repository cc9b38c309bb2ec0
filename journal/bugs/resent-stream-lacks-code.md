# A run without its code had no gap in a fleet of one group

- **Found by:** Independent test of the stores.
- **Symptom:** An agent sent a whole stream again to a rebuilt group. `ls` showed no gap, and `replay`, `verify` and `export` failed.
- **Cause:** Links were checked only with several groups, and nothing checked that a blob exists.
- **Fix:** Each seal does both. A blob that only another run links gets a link of the recording.
- **Test:** `TestCodeThatNoStoreHasIsAGapUntilItReturns`, `TestCodeThatOnlyAnotherRunLinksOutlastsThatRun`.
- **Cost:** One more request for each seal and each opened run. The agent still does not send the code again.
