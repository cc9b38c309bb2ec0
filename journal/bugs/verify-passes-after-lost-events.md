# `verify` exited with 0 for a run whose events a restore had lost

**Found by** an independent test of the operator's tools, as a lead.

**Symptom.** A script ran during a backup and its restore. Its run had a `data_loss` gap, but `verify` exited with 0.

**Cause.** `verify` failed only for the gap that stands for whole scripts, not for absent events in the middle of a process.

**Fix.** It exits with 4 for both. The saved summary and retention are unchanged.

**Cost.** It also fails while such events wait in a spool. Without a witness, a lost end of a process still counts as a lost host.

**Test.** `TestVerifyFailsForEventsThatARestoreHasLost`.
