# A script that timed out kept its device lock after it exited

**Found by** an independent test of the clients and connectors.

**Symptom.** `history` showed two holders, and a `likely` edge was reversed.

**Cause.** A close released nothing while any request was unanswered.

**Fix.** For a device it emits the unanswered requests and then the releases.

**Cost.** None was measured.

**Test.** `TestCloseReleasesADeviceLockAfterAnUnansweredRequest`.
