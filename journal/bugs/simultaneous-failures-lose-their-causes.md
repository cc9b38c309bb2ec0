# Only four failures of a large run kept their causes

- **Found by:** Independent test of the cluster under faults.
- **Symptom:** Twelve scripts of a run of over 8 MiB failed together. Nine of the twelve writers that `why` had named expired.
- **Cause:** The stores decoded four coarse failures of a run in each batch, and selected the others' sets by their peers. `export` also stopped at four.
- **Fix:** [One selection](../causal-selection.md) for each failed script, in a queue of its own.
- **Cost:** Each store decodes each failed script of a large run, twice. That was not timed on a run of the typical size.
- **Test:** `TestEachFailureOfALargeRunHoldsItsWriter`, `TestExportHasTheWritersOfAllFailuresAndOfTheirSteps`.
