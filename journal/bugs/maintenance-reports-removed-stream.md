# A maintenance pass reported a removed stream as missing

**Found by** `TestSpooledMiddleOfARemovedScriptIsRemoved`, on an overloaded machine.

**Symptom.** The pass failed with `not found`, which a store logs as a warning.

**Cause.** If a removed script's remainder had been silent for 5 s before it was sealed, the pass removed it and then tried to seal its earlier listing. A removal by another store has the same effect.

**Fix.** A missing object is no error if a new listing differs. The run stays in the queue.

**Test.** `TestRemovalBetweenAListingAndAReadFailsNoPass`.
