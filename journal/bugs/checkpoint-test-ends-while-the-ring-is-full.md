# A test of checkpoints ended its script while the ring was still full

- **Found by:** A run of CI on unchanged code. `TestCheckpointsBeforeAGapAreSaved` got a checkpoint of 1 process in place of 2, and "halted at a gap (overflow) at poller:55".
- **Cause:** The test. It floods the ring while the agent is paused, resumes the agent, and ends the script a few milliseconds later. The ring can still be full then.
  The parent only waits, and needs about 100 bytes for the end of its wait and its exit. Those normally fit into its own chunk. If that happens to be full, they overflow, as [the bounds](../../docs/recording.md#bounds) allow.
  The position in the chunk depends on the size of the environment, which has random paths. Access 55 was the parent's `exit_group`.
- **Reproduced:** With a smaller ring, and a variable that padded the environment in steps of 64 bytes over one chunk. One of 516 sizes gave the parent an overflow at its last access, with the same message.
- **The product was right:** It marked the gap, named it, and saved the child. A checkpoint with the parent would not help, since every replay of it halts at the same access.
- **Fix:** The test waits until the gap is saved before it ends the script, as its neighbors do. The agent has then freed the earlier chunks. Its load and its assertion are unchanged.
- **Cost:** None.
