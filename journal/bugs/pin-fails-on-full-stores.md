# `pin` failed for the run that filled the stores

Found by the independent test of the stores: status 4 after 10 s, with "no quorum of stores: behind".

**Cause.** A pin first saved everything that it had listed, including the tail that only the last store to fill had accepted.

**Fix.** A full store now says so when it is asked to copy, and a repair fails at once if two do. A pin then confirms the rest. It still covers the unsaved object, which was never promised.

**Test.** `TestPinSucceedsWithATailThatFullStoresLack`.
