# A renewal that had waited in a paused store shortened the window of a lost host

**Found by** reading the code, for the fault check of absent scripts.

**Symptom.** Not observed. If a host is lost while the stores are paused, they read its last renewals only when they go on.

**Cause.** A renewal was dated by its arrival.

**Fix.** One that arrives just after a pause of the store gets the time before that pause.

**Test.** `TestRenewalThatWaitedInAPausedStoreDoesNotShortenTheWindow`.
