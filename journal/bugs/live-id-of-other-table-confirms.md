# A live replay took one table's ID to confirm another's

**Found by** an independent test of the check of IDs.

**Symptom.** A canceled function had inserted into one table and not yet into a second. The replay reported `reproduced`, although a later row of the second table had another ID.

**Cause.** The further pass inverts the guess for all sequences of the statement at once. A reply that depended on the first sequence, and that also read the second table, counted as confirming it.

**Fix.** That pass is made only for a statement that draws one ID from one sequence.

**Cost.** With several sequences, such a replay diverges unless a reply shows each ID.

**Test.** `TestIDOfOneTableDoesNotConfirmAnother`.
