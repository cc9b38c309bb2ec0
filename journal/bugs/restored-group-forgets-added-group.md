# A restored group forgot a later group, and expired the runs that were pinned there

**Found by** an independent test of the operator's tools.

**Symptom.** All three stores of the first group were restored from backups that preceded `add-group`, with their stale but permitted configuration. `ls` omitted the added group without a warning, and its pins no longer kept their runs.

**Cause.** The list of groups existed only in the data directories. Even a running added group saved it again only after up to 10 s, and expiry starts after 5 s.

**Fix.** Each store keeps a copy of the list in its cache directory, and saves it again before its maintenance starts. The copy belongs to a history of the data, and is also read when a store takes that history over from a peer. With one copy for each store, a fleet that was set up again got its former group back; deleting it at an empty start lost it just before a restore. A failed exchange of lists is repeated at once. If the machines are replaced too, with stale files, and the added group is down, nothing that the stores can reach names that group; the manual says to use the current file. Holding expiry whenever an agent knows more groups was rejected, since one mistyped file would fill the disks.

**Cost.** The store's unit has a cache directory.

**Test.** `TestRestoredGroupStillKnowsLaterGroupsAndRevocations` in `test/operations`.
