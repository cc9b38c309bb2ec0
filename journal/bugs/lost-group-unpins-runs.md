# The loss of a whole group released runs in other groups

**Found by** a review of the documented limits.

**Symptom.** After all three disks of one of two groups were erased, five of twelve pinned runs were unpinned, and expired.

**Cause.** A pin or mark was only in the group of the run's name, while its streams can be in any.

**Fix.** Each group with a stream of the run gets a copy, unless it is full. Pins of earlier releases have none, nor do combinations.

**Cost.** One more write for each such group.

**Test.** `TestPinsAndMarksOutlastTheLossOfAnotherGroup`.
