# Later periods lost the order of queues and of counters in SQL

- **Found by:** An independent test of order in long runs, with a delay of 5 ms to the stores. Regressions from 0.4.0.
- **Symptom:** From the second period on, 24 to 42% of a queue's jobs were received before they were submitted. A busy row had no `proven` edge from its third period on.
- **Cause of the queue:** Compaction kept one half of a pair of a push and its pop, and left the settled pushes out of the search. Its model of the queue was then shifted by one, and it fell back to lengths, which fit the shifted order too.
- **Cause of the row:** Each update has a speculative write of the whole row. Dropping over 32 of those made the key inexact for good. The writes at a boundary then lost their values, and one unknown value withdraws all proofs of a key.
- **Fix:** A queue keeps its unmatched pushes in the search, and both or neither of a pair. A forced pop no longer shifts the later ones. Speculative writes leave no trace. A key that is in use at a boundary keeps its values if its own writes explain them.
- **Failed attempts:** That passed the reproducer once, and failed it in three of five later runs. Its second list has 2,000 elements, of which 1,024 were kept, and the kept pushes had no lengths. The lengths of that list then fitted a shifted order, whose guesses won the cycles.
  A queue now keeps up to 65,536 elements, and the search counts them. Four recordings, of which two had over 3,400 early jobs, have none.
- **Cost:** Each period that uses a queue searches its kept elements again. That was not measured.
- **Test:** `TestQueueKeepsItsOrderInEveryPeriod`, `TestDividingARunChangesNoAnswer/counters_in_rows`.
