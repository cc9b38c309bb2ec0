# Open: without experiments, a repeated read hides a lost update

An audit of the tests found it with Ansible, which reads a configuration again before it writes.

**Cause.** A reads `1`, B writes `1,10`, A reads that and writes `1,20`: an update is lost. A reads `deploy`, B writes `deploy approved`, A reads that and writes `deploy finished`: A had waited for B.
The two histories differ only in their words. Only a replay shows which read the write used, and `why` makes one where it can.

**Attempt.** Where no replay can run, `why` named an `unconfirmed` lost update if the write extended the first read and that read was not repeated.
It then said so of the second history too, which `TestPollsAndEmptyReadsAreNoAnomalies` forbids. It was undone.

**Test.** `TestLostUpdateSurvivesAnIdenticalReread` is expected to fail.
