# An agent discarded the spool of a failed script after a later start had expired

- **Found by:** an independent test of the core.
- **Symptom:** a script has its events in a group that is down. A second script of the same run starts and passes, and the first fails. The agent is then down for longer than the retention. After its restart it discarded the spool in 4 of 10 runs, whose failed scripts kept a `lost_tail` gap.
- **Cause:** the streams of events and of registrations shared one origin. The second registration failed over to a new stream, which became that origin, and its script then moved to other streams. The spool of the first script thus named a stream that expired with the second.
- **Fix:** each stream has its own origin. The events take that of a registration only when its script is admitted, and so stays in their streams. A pending script no longer saves the origin of the streams that it is about to leave, with which a later agent would have resumed it.
- **Cost:** none. A spool file that an earlier release wrote keeps its origin.
- **Tests:** `TestSpoolIsSentAfterTheExpiryOfALaterStart`, `TestScriptThatMovesKeepsNoOriginOfEarlierScripts`.
