# `doctor` and `/health` reported stores with failed disks as ready

**Found by** an independent test of the operator's tools.

**Symptom.** With the file systems of two stores read-only or frozen, every script was refused while `doctor` said "3 of 3 stores can save".

**Cause.** The status considered only free space and a failed sync. A write that fails or hangs precedes the sync.

**Fix.** Each store writes and syncs one byte every 5 s. A failure, or 20 s without a result, shows in `doctor`, `/health` and `reprise_store_writable`. Agents still judge by their own writes, so a slow probe refuses no script.

**Cost.** One sync every 5 s.

**Test.** `TestDoctorReportsDisksThatRefuseWrites` in `test/operations`.
