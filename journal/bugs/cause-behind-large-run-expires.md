# The writer behind a large run expired

- **Found by:** Independent test of the stores.
- **Symptom:** A value passed from one run through a run of 12 MB to a failure. `why` opened the first run, which then expired.
- **Cause:** Only `why` decoded a coarse member and selected again.
- **Fix:** [One selection](../causal-selection.md), which the stores run in a child process. If that cannot read the run, they keep the last users of its peers.
- **Cost:** A failure that shares a peer with a large run makes each store search that run's index.
- **Test:** `TestFailureHoldsTheWriterBehindALargeRun`, `TestSelectionThatCannotDecodeALargeRunKeepsMore`, `TestSelectionThatExceedsItsBudgetIsCanceled`.
