# `why` took a loop over devices for a poll

An independent test of `why` found it. A script read `version` for each device, and another changed it midway. `why` said that the first "gave up: it tried 9 times".

**Cause.** Any three equal reads with equal replies were a wait. Only the last three were considered, so the read that first saw the change was not.

**Fix.** Equal reads are no wait if each iteration uses a key or peer that no other does. The first read of the last value is then considered too. Its trial changes every later repetition, as the other order would.

**Tests.** `TestLoopOverDevicesIsNoPoll`, and the scenario `version_changes_during_rollout`.
