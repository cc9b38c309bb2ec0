# Two agents in different time namespaces counted as one clock

**Found by** an independent test of the core.

**Symptom.** With one host name and one kernel, the scripts of an agent in a time namespace were ordered against those of another agent as if they shared `CLOCK_MONOTONIC`. The replay reversed cause and effect.

**Cause.** `FormatBootID` identified a clock by the kernel's boot ID and the host name.

**Fix.** It appends the offset of the agent's time namespace, unless that is 0. An agent that resumes a script from an agent with another offset converts its clock samples to the script's clock.

**Rejected test.** A comparison of replayed output failed in half of its runs: an agent that stops right after a script saves no closing sample, so the times prove no order.

**Cost.** The times of such agents are compared with the measured error, like those of two hosts. Earlier recordings keep the fault.

**Test.** `TestAgentsInTwoTimeNamespacesDoNotShareTheirClock` in `internal/capture/agent`.
