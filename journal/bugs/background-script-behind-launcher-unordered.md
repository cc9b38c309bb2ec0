# Open: `background-script-behind-launcher-unordered`

**Found by** an independent test of the fixes of the order.

**Symptom.** A `reprise record` that an unrecorded shell under `sudo` or `runuser` starts in the background can replay before that launcher.

**Cause.** The script is an orphan, so it records no ancestor that names its launcher.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/background-script-behind-launcher-unordered` in `test/reproducers` is expected to fail.
