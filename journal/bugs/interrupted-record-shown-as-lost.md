# An interrupted `record` made a healthy host appear lost

**Found by** independent test under faults.

**How it showed.** A `record` that was terminated while it waited for admission left a `lost_tail` gap, and `ls --failed` listed the run.

**Cause.** The agent had saved the registration, and relied on the client to write the refusal.

**Fix.** The agent saves a refusal itself if the client no longer waits.

**Test.** `TestClientThatEndsDuringItsAdmissionIsRefused` in `internal/capture/agent`.
