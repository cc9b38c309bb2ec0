# Stores without free inodes were reported as ready

- **Found by:** Independent test of the operator's tools.
- **Symptom:** No new code could be saved, while `doctor` and `/health` showed nothing.
- **Cause:** The disk probe rewrote an existing file.
- **Fix:** It also creates one.
- **Test:** `TestDoctorReportsAStoreThatCannotCreateFiles`.
- **Cost:** None.
