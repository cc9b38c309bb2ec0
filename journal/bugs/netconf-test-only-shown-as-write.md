# A NETCONF dry run was decoded as a write

**Found by** an independent test of the connectors.

**Symptom.** After an `edit-config` with `test-only`, `history` said that the commit wrote the tested value.

**Cause.** The decoder ignored `test-option`.

**Fix.** Such an edit is a read of its datastore.

**Test.** The last transcript of `internal/analysis/protocol/decode/testdata/transcripts/netconf.txt`.
