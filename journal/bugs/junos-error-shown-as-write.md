# Some Junos errors were decoded as writes

**Found by** a review of the documented limits.

**Symptom.** A value out of range, an unknown message, or a failed commit after 512 bytes of warnings gave a certain write. The transcripts are model-written; no real device was available.

**Cause.** Errors were recognized by a list of phrases at the start of the output.

**Fix.** A caret under the command is a rejection, any other message makes a change uncertain, and the whole output of a commit is searched.

**Test.** `misstated_test.go` in `internal/analysis/protocol/decode`.
