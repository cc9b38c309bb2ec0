# The agent discarded refusals by the policy of its start

Found by the independent test of the operator's tools. After the policy was widened without a restart, a script that was refused for a low limit or an invalid file left no gap, and its run had `succeeded`.

**Cause.** Such a `record` cannot read the policy, so the agent applies it. It used the configuration that it had started with.

**Fix.** The agent reads the file for each such refusal. While the file is invalid, it keeps a refusal that its initial policy would skip, and decides once the file is valid.

**Test.** `TestRefusalFollowsThePresentPolicy`.
