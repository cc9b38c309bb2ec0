# A reader could publish the pack that other engineers' commands read

**Found by** a review of the documented limits.

**Symptom.** With a reader's certificate and the client library, the stores accepted a pack, an index and a window for any recording. Commands show those without comparing them with the saved events.

**Cause.** Roles were checked by the kind of object, and these share their kinds with seals. In every release only the stores publish them.

**Fix.** The stores deny those names to readers. Seals and the checkpoints of `reprise checkpoint` are the readers' own work, and are still trusted.

**Cost.** None.

**Test.** `TestReaderCannotPublishWhatOtherReadersTrust` in `internal/recording`.
