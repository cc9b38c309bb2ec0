# A gap in an early script made replay load every later script

- **Found by:** An independent test of a fleet. 300 jobs took over 4 GiB.
- **Cause:** More scripts start when none can advance, and each then waited for the halted one with a loaded interpreter.
- **Fix:** Before more start, the processes that a gap blocks are ended. Their statuses stay. The 300 jobs now take 2.4 GiB.
- **Test:** `TestScriptsThatAGapBlocksAreDiscarded`.
