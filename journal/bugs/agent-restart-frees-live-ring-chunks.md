# A restarted agent freed chunks in use, and took checkpoints without a gap

- **Found by:** independent test of the operator's tools.
- **Symptom:** after 63 processes of one script had overflowed, the next agent reported a damaged ring, and the script was no longer recorded. A restart also saved the whole memory of a script that had no gap.
- **Cause:** the list of due checkpoints and the chunks that `Trim` holds both ended the control page. Each was checked against the `Header`, and neither against the other. Process numbers were read as chunks, and a word index as a process number.
- **Fix:** one struct for the control page and one for the start of a chunk, whose sizes the compiler checks. The offsets are those of 0.3.0, so its rings are resumed. `RecoverFromTrim` frees no initialized chunk, since such a ring may have the overlap.
- **Test:** `TestTrimMakesNoCheckpointDue`, `TestDueCheckpointsFreeNoChunk`.
- **Cost:** the list has 60 entries instead of 64.
