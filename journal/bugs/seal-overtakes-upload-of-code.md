# An ended script was shown as running on another host

**Found by** a regression case that failed under load.

**How it showed.** `logs` right after `record` had a `still_running` gap.

**Cause.** Events wait for the upload of their code, and heartbeats overtake them. A seal took half a second of heartbeats as proof that the script still ran.

**Fix.** Such heartbeats have a flag, and a seal waits for up to 10 s while it sees one.

**Cost.** A new field in segment metadata, which earlier releases ignore. An agent or a quorum that is more than half a second late for another reason still gives that gap.

**Test.** `TestSealWaitsForEventsBehindAnUploadOfCode`.
