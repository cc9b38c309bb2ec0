# An old tombstone made a lost run look removed

- **Found by:** reading the code. A unit test showed it.
- **Symptom:** expired runs were restored in some groups and pinned. The group with their streams was then lost, and the others deleted their pins, links and summaries. It occurred with three groups after a merge, and with two groups without one.
- **Cause:** a group that was not restored still has the streams' tombstone, and nothing said whether a pin had preceded or followed it. Generations do not, since a restore without a merge keeps them. Also, a link that a merge had copied did not count as restored, so it did not wait for the next group.
- **Failed attempt:** ignoring the earlier generation's tombstone for a pinned run without streams saved nothing. The surviving groups had either the pin or the copied links of each such run.
- **Fix:** a confirmed pin of a stream with a tombstone is followed by a second pin with `restored.` in its name, in every group. A mark gets that name itself. `FindLostCopies`, on which each decision about an absent stream rests, counts the streams that they cover as lost. A copied link waits for the next restore as its original would.
- **Cost:** with several groups, a pin asks each group once more and a mark twice. A pin that is confirmed in the middle of an `rm` of its run can leave a lost run, which `rm --force` removes.
- **Limit:** a pin has no such name if an earlier release saved it, or if the tombstone came with a later restore. Pinning again adds it.
- **Test:** `TestRestoredRunOutlastsTheLossOfItsGroupBesideAnOldTombstone`, `TestPinOrMarkThatFollowsATombstoneOutlastsTheLossOfItsStreams`, `TestPinThatFollowedATombstoneKeepsNothingAfterItsOwnRemoval`.
