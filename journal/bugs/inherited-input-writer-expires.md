# The writer of a file that a failure had inherited expired

- **Found by:** An independent test of the fixes of the stores.
- **Symptom:** A passing run wrote a file through a redirection and expired, although a failure had read that file as `3<rows`.
- **Cause:** A registration lacked the access mode of its descriptors, so each but 0 counted as a redirection of output. Two of those do not conflict. Inherited directories and devices did not count at all.
- **Fix:** `record` saves whether each inherited file is readable and writable, and retention goes by that.
- **Rejected:** Counting each descriptor above 2 as both needs no new field, but relates all scripts that log to descriptor 3, and misses a write to descriptor 0.
- **Cost:** Two optional fields in a registration. Scripts that an earlier release recorded keep the earlier rule, and so their saved summaries.
- **Test:** `TestAccessModeOfAnInheritedFileRelatesRuns`.
