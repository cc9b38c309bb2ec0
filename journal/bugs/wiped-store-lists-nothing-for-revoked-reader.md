# A wiped store gave a revoked reader an empty listing

**Symptom.** `ls` with a revoked certificate succeeded and listed nothing, just after one store had lost its disk.

**Cause.** The empty store had no revocations yet, so it answered. The client drops the errors of the other stores once one has answered, also if both are denials. The listing was marked as unverified, but the store could also have served what it had received since its start.

**Fix.** A store asks a peer for the revocations when it first reaches one, and one that started empty serves no run until then. Two denials fail a listing whatever the third store says, and so does one if the other answers are empty and not caught up.

**Failed attempts.** Refusing also while the store has no run made a listing unverified in the first milliseconds of a healthy store, as `TestWipeAfterConfirmationAndAfterSeal` showed under load. Letting the query ask the peers held it for 10 s behind a partition, and `TestGroupSimulation` no longer converged.

**Test.** `TestWipedStoreGivesARevokedReaderNoListing`, `TestStoreThatHasNotCaughtUpVerifiesNoListing` and `TestTwoDenialsOutweighAStoreThatMissedTheRevocation`.
