# Open: `unfinished-runs-keep-stores-full`

- **Found by:** Independent test of the limits.
- **Symptom:** The stores are full of runs whose ends wait in spools. Those runs are `lost`, so none expires, although their scripts have passed.
- **Cause:** Only a saved end proves that a script has passed, and it follows all other events of its stream.
- **Attempts:** With stores of 48 MiB, six concurrent runs of 12 MiB and a backlog of eight both recovered, because some run ended before the stores were full. Neither of two designs was built. A reserve for streams that have begun is taken by the first busy daemon. The expiry of an unfinished run could delete a failure. What remains is a record in which the agent reports the exit status ahead of the events, which full stores accept.
- **Test:** `TestStoresThatAreFullOfUnfinishedRunsRecover` is expected to fail.
