# Each damaged object of a backup delayed its restore by 10 seconds

**Found by** an independent test of the operator's tools.

**Symptom.** A group that was restored from a backup with 20 damaged summaries was still not ready after two minutes.

**Cause.** A store ended its incarnation for each object that it discarded, and waited longer each time, as after a failure of its disk.

**Fix.** It discards all objects that it knows as damaged before it ends the incarnation, and then recovers at once.

**Test.** `TestStoresDiscardTheDamagedObjectsOfABackup`.
