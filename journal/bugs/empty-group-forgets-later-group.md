# Open: a group without any disk forgets a later group that is down

**Found by** an independent test of the administrator's commands.

**Symptom.** Three empty stores with a `reprise.toml` from before `add-group` answer `ls` without the added group and without a warning, while that is down.

**Why no fix is possible.** No reachable disk or configuration file names that group, so the stores are those of a fleet that was set up again. Trusting the list in their caches would make such a fleet wait for ever for a group that no longer exists.

**Label.** A store reports the groups that only its cache names, and `ls` and `doctor` warn of them without waiting.

**Test.** `TestRestoredGroupStillKnowsLaterGroupsAndRevocations`. `TestEmptyGroupWithAnOldConfigurationKnowsOfALaterGroup` is expected to fail.
