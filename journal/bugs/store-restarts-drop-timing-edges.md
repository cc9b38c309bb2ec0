# A rolling restart of the stores removed the order between two hosts

**Found by** an independent test of the core.

**Symptom.** One host wrote to an undecoded device, the stores restarted, and another host read the value. No edge linked them, and replay reversed them.

**Cause.** A clock reference lasts for one incarnation of a store. The hosts had measured no common one, and operations whose clocks were not compared got no edge at all.

**Fix.** Such operations are ordered by their hosts' wall clocks, as guesses.

**Failed attempts.** Naming the reference by the store's boot ID was rejected without a trial: it covers neither a reboot of the stores nor existing recordings.

**Test.** `TestHostsWithoutCommonReferenceFollowTheirWallClocks` in `internal/analysis/causal`.
