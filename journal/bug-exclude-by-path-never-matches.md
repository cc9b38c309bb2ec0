# A path in `exclude` matched nothing

Found by the second test of the operator's tools: the script was recorded with its secrets, and `doctor` reported no problem.

**Cause.** A glob without a field selects by name, and a name never contains `/`.

**Fix.** Such a selector is an error that points to `command=`. A file that has one must be corrected before the upgrade.

**Test.** A case among the invalid files in `fleet/config`.
