# A script that fails after running across an upgrade keeps unrelated runs

- **Found by:** the fault scenario `upgrade-expiring`, with 0.3.0 as the earlier release.
- **Symptom:** 66 passing runs did not expire, and `ls` showed them as overlapping two failed scripts that had run across the upgrade. No data was lost, and the other eight verdicts were `ok`.
  With that scenario's retention of 3 s, each store also used 70% of a core while those runs were overdue. The stores of 4a5619ab behave alike on the same data.
- **Cause:** The agent of 0.3.0 saves no descriptors, so `restoreState` marks those of a resumed process as unknown. The failed scripts call `pidfd_send_signal` on a descriptor from before the upgrade,
  which counted as a use of anything. The first guess, from reading, was that a write did: the stored summary and the list of the script's calls showed otherwise.
- **Fix:** Such a call now counts only as a sent signal, which already matches every run that received one. A lock or a change of status through an unknown descriptor still counts as a use of anything, which is the safe direction.
- **Test:** `TestSignalThroughUnknownPIDFDMatchesOnlyTargetsOfSignals`, and `faultcheck local -old-reprise PATH upgrade-expiring`, which is unchanged and which CI does not run.
