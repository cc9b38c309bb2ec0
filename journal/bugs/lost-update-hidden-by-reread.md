# `why` missed a lost update after an unused second read

An audit of the tests found it: `TestAnsibleForksRaceOnOneDevice/modules` failed in 4 of 9 recordings on contended cores. `why` blamed a rejected `show vlan`, or reported an overwritten write.

**Cause.** `ios_config` reads the configuration again before it writes. If the other fork had written by then, `findOwnPrevious` took that read for the basis of the write, and found no cycle.

**Fix.** `findDiscardedAddition` compares the values. If both writes extend what the first read returned, and each lacks the other's addition, the first read is the basis.

For a counter, or after an identical second request, the values do not show which read was used, and comparing them had turned a poll into a lost update. `findUpdatesBehindRereads` therefore replays the writer twice.
The update was lost if the written value changes with the first read and not with the second.

**Not fixed.** Where no experiment runs, as in a run that passed or inside TLS, such a history cannot be told from a poll. `TestLostUpdateSurvivesAnIdenticalReread` is expected to fail.

**Tests.** The subtest `modules-reread` forces that order with Ansible's `throttle`. `TestLostUpdateSurvivesAnUnusedReread` has the controls. The scenarios `counter_with_unused_reread` and `counter_with_used_reread` test the replays.
