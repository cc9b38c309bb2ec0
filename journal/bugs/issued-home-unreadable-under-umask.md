# Homes issued under `umask 077` were unusable

Found by the second test of the operator's tools. Stores did not start, and the scripts of other users ran unrecorded.

**Cause.** The umask applied to the new directories.

**Fix.** They get mode 0755, as the agent's own do. The keys in them stay private.

**Test.** `TestIssuedHomeIsTraversableUnderAnyUmask`.
