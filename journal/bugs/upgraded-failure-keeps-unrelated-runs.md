# Open: a script that fails after running across an upgrade keeps unrelated runs

- **Found by:** the fault scenario `upgrade-expiring`, with 0.3.0 as the earlier release. It ran once.
- **Symptom:** 66 passing runs did not expire, and `ls` showed them as overlapping two failed scripts that had run across the upgrade. No data was lost, and the other eight verdicts were `ok`.
  With that scenario's retention of 3 s, each store also used 70% of a core while those runs were overdue. The stores of 4a5619ab behave alike on the same data.
- **Cause, from reading:** the agent of 0.3.0 saves no descriptors, so `restoreState` marks those of a resumed process as unknown. A write to one then counts as a use of anything, which keeps the other side of any race.
- **Attempts:** none. The agent could read the descriptors from `/proc`, but they may have changed since the event. The scenario is unchanged.
- **Test:** `faultcheck local -old-reprise PATH upgrade-expiring`, which CI does not run.
