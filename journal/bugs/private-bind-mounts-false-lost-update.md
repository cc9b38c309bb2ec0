# Open: `private-bind-mounts-false-lost-update`

**Found by** an independent test of the fixes of the order.

**Symptom.** `races` reports a lost update between private files of two mount namespaces if they are on one device, as with `PrivateTmp`, or are replaced by `rename`.

**Cause.** From reading: `separatePrivateFiles` compares only devices, and a rename has none.

**Fix.** `f7e35495` fixed writes in place on two devices. These cases were not attempted.

**Test.** `TestKnownIssues/private-bind-mounts-false-lost-update` in `test/reproducers` is expected to fail.
