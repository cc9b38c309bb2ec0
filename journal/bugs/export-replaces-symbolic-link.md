# `export -o` replaced a symbolic link

**Found by** an independent test of the operator's tools.

**Symptom.** The unmasked file appeared in place of the link, on the link's volume, and the link's target kept its old content.

**Cause.** The complete file is renamed to its path, and `rename` does not follow links.

**Fix.** A link is resolved first. One that cannot be followed is an error.

**Cost.** None.

**Test.** `TestExportKeepsASymbolicLink`.
