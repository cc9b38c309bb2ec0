# Five kinds of check did not follow what they had seen

- **Found by:** A tester.
- **Symptom:** A relative path in `/proc`, the `st_mtime` of a directory, `PUBLISH` after a subscriber had closed, the keys of an etcd lease and the other editors of a Junos configuration replayed before their causes.
- **Cause:** None of them named the state that its cause changed.
- **Fix:** Paths in `/proc` are resolved, and a changed `st_mtime` counts as a listing. The other three keep the order of their peer (`peer_order`).
- **Test:** `TestMissingProcessEntryFollowsTheExit`, `TestDirectoryTimeFollowsTheChangeOfAnEntry`, `TestPublishFollowsTheCloseOfASubscriber`. The etcd and Junos cases were checked only with the scripts of the tester.
- **Cost:** More guessed edges around each `configure`.
