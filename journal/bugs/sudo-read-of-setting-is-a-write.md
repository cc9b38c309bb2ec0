# `sudo cat` of a kernel setting counted as a write

- **Found by:** A tester, before a release.
- **Symptom:** `edges` named a monitor as the writer of a sysctl.
- **Cause:** Each kernel path in an unrecorded command line counted as written.
- **Fix:** The operands of known readers, an input redirection and a `sysctl` without a value are reads.
- **Test:** `TestPrivilegedReadOfASettingIsNoWrite`.
- **Cost:** The operand of an unknown program still counts as written.
