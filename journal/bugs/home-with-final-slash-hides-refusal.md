# `REPRISE_HOME=/etc/reprise/` hid early refusals

Found by reading, in the independent test of the operator's tools. A script that was refused for a low limit or an invalid file would leave no gap.

**Cause.** The code that runs without the Go runtime compared the variable with the fleet's home byte for byte, and so wrote to a directory that does not exist.

**Fix.** It removes final slashes first.

**Test.** `TestEarlyRefusalIgnoresAFinalSlashOfTheHome`.
