# Open: `inherited-input-writer-expires`

**Found by** an independent test of the fixes of the stores.

**Symptom.** A passing run that wrote a file through a redirection expires, although a failure read that file on an inherited descriptor other than 0, as with `3<rows`.

**Cause.** A script's registration lacks the access mode of its descriptors, so each but 0 counts as a redirection of output. Two of those do not conflict.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/inherited-input-writer-expires` in `test/reproducers` is expected to fail.
