# A secret that was split between accesses was shown

**Found by** an independent test of masking.

**Symptom.** `dump` showed both halves of a known password that arrived in two `recv` calls.

**Cause.** Each payload was searched by itself.

**Fix.** A payload is searched together with the last 128 bytes of its stream, and its end is masked if a known secret starts with its last four or more bytes. A first piece of up to three bytes is still shown, since it matches too much by chance.

**Failed attempts.** The first version missed a secret that was split more than 128 bytes after its start. Long secrets are now also known by pieces of 64 bytes. An independent check of the fix found that.

**Test.** `TestDumpMasksSecretThatIsSplitBetweenAccesses` in `internal/cli`.
