# `why` missed a lost update after an unused second read

An audit of the tests found it: `TestAnsibleForksRaceOnOneDevice/modules` failed in 4 of 9 recordings on contended cores. `why` blamed a rejected `show vlan`, or reported an overwritten write.

**Cause.** `ios_config` reads the configuration again before it writes. If the other fork had written by then, `findOwnPrevious` took that read for the basis of the write, and found no cycle.

**Fix.** `findDiscardedAddition` compares the values. If both writes extend what the first read returned, and each lacks the other's addition, the first read is the basis.
A counter or a replaced value after such a reread is still not called a lost update, because the values do not show which read was used.
Nor is a write after an identical second request, which cannot be told from a poll. `TestLostUpdateSurvivesAnIdenticalReread` is expected to fail.

**Tests.** The subtest `modules-reread` forces that order with Ansible's `throttle`. `TestLostUpdateSurvivesAnUnusedReread` has the controls.
