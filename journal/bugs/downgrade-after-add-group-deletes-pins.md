# Going back to 0.1.0 after adding a group deleted pinned runs

Found by the independent test of the operator's tools: 7 of 16 pinned runs expired after the documented procedures.

**Cause.** The old stores' files lacked the added group, which is safe only in newer releases. Stores of 0.1.0 caught up, verified each other's listings, and did not see the pins in that group.

**Fix.** A store does not let a peer of 0.1.0 catch up while its own file, or the last one that a peer reported, lacks a group that has joined (`checkDowngrade`). The operator is thus stopped at the first store.
Checking only the file of the store that goes back cannot work, because nobody is left to refuse the third.

**Cost.** The procedure has one more step: distribute the file and restart the stores before going back.

**Test.** `TestStoreOfTheFirstReleaseCatchesUpOnlyIfEveryFileHasAllGroups`.
