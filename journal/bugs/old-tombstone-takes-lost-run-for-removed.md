# Open: `old-tombstone-takes-lost-run-for-removed`

- **Found by:** reading the code. A unit test shows it.
- **Symptom:** expired runs are restored in some groups and pinned. The group with their streams is then lost, and the others delete their pins, links and summaries. It occurs with three groups after a merge, and with two groups without one.
- **Cause:** a group that was not restored still has the streams' tombstone. An absent stream with a tombstone counts as removed, and its pin as that of a writer that raced with the removal.
- **Failed attempt:** ignoring the earlier generation's tombstone in `FindLostCopies` for a pinned run without streams saved nothing. In the test, the surviving groups had either the pin or the copied links of each such run.
- **Not tried:** a record in each surviving group which says that a pin has followed the tombstone.
- **Test:** `TestRestoredRunOutlastsTheLossOfItsGroupBesideAnOldTombstone` is expected to fail.
