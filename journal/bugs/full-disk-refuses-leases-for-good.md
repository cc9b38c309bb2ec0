# A store that started with a full disk saved no lease until its restart

**Found by** a review of the code.

**Symptom.** Not observed. The directory of the leases could not be created, and the store refused each new lease also after room was freed.

**Cause.** It tried once.

**Fix.** It tries every second.

**Test.** `TestTableSavesOnceItHasADirectory` covers the table. No test fills a disk for this.
