# A frozen group delayed `ls` by 15 s and `failures` by 24 s

**Found by** an independent test of the stores.

**Symptom.** The manual promises about 3 s.

**Cause.** The searches of runs and of starts waited for the whole timeout, and the discovery of the groups ignored that absent ones were allowed.

**Fix.** They end when the probe of the listings finds the group silent. `ls` then took 3.5 s.

**Test.** `TestSearchesWaitBrieflyForAFrozenGroup`.
