# A transient error set an intact spool file aside

Found by the independent test of the core. The agent was out of descriptors for two seconds, renamed its spool files to `.damaged`, and the script got a `lost_tail` gap.

**Cause.** Any error of a read counted as damage. Spooled code and mapped files had the same fault.

**Fix.** `retryRead` repeats all three reads during a shortage of descriptors or memory, and for 3 s after an I/O error.
The first version gave each file its own 3 s at the start, and the test of the fix showed that a bad disk then kept the agent from serving. The files now share them.

**Test.** `TestSpoolFileIsReadAgainAfterDescriptorShortage`, `TestUnreadableSpoolFilesShareOneRetryPeriod`.
