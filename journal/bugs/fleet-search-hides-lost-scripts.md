# Searches across runs were silent about lost and refused scripts

**Found by** an independent test under faults.

**Symptom.** After an agent was stopped, `races --since` found no race and `history --since` omitted writes, without a note.

**Cause.** Only the window of a lease gave a note, and a stopped agent closed its lease. The index has only the uses before a gap.

**Fix.** Searches name a host whose agent is stopped, and the index lists the starts that a fault has left with a gap.

**Not covered.** Nobody knows for how long a refused script ran. A search assumes 10 minutes.

**Test.** `TestListingsNameASilentHostUntilItIsRetired` and `TestSearchesNameARunWithARefusedScript`.
