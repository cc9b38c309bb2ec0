# Open: `passing-script-listed-as-failed-after-gap`

- **Found by:** Independent test of the core.
- **Symptom:** A script ends with `exec sudo` during an overflow and exits with 0. `ps` shows an unknown status, but `ls` and `why` report a failure.
- **Cause:** A recorded process that ends without a status counts as killed. The overflow has dropped the event that marks an unrecorded program.
- **Attempts:** The shim also marked such a program in its chunk header, which gave the state `unknown`. That was undone, since [a script that had failed there lost the other side of its race](failed-privileged-exec-loses-neighbor.md). Taking every end without a status after an overflow for unknown does the same to a killed script.
- **Lead:** Repeat the first attempt once such an `unknown` run keeps its neighbors.
- **Test:** `TestUnrecordedExecInOverflowIsNotTakenForAKill` is expected to fail.
