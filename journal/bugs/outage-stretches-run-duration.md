# A run that ended during an outage lasted until the stores returned

**Found by** an independent test of [parked runs](../parked-runs.md), which introduced it.

**Symptom.** A script of 83 ms was listed with 20.2 s.

**Cause.** A parked registration got the time at which it was sent, and a run ends with the latest segment of its streams.

**Fix.** It keeps the time of the admission, also after a restart of the agent.

**Test.** `TestStartsOfAnOutageWaitOnTheDisk`.
