# A test of the expiry fence hung if the third store got the intent after the pin

`TestExpiryThatResumesDuringTheCopyIsRefused` timed out once in a full test run, and not in 421 repeats. Delaying the intent's append to one
store by 300 ms reproduced the hang. That store takes the pin for one that the expiry has considered, and accepts the tombstone.
The other two refuse it, and do not copy it because the test's client does not sign it. The client then retries for its timeout of one hour.

The fence only keeps a copy from being interrupted; no pin is confirmed while the intent exists. `TestNoPinIsConfirmedOnAPartlyCopiedRun`
covers an accepted tombstone. The test of the refusal now waits until every store has the intent, which it had assumed.

A fence that does not depend on the order of arrival would need the considered pins in the intent. It was not built.
