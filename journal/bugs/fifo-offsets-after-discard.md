# A FIFO's offsets were wrong after the kernel discarded bytes

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** All opens of a FIFO were one stream, although the last close drops its buffer.
- **Fix:** The stream starts again where all had closed it with bytes unread, unless later reads need those.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.
- **Failed attempt:** Comparing only the totals split a FIFO that a supervisor held, as a second tester found. Each later read is now checked, and a writer without a
  recorded reader shows such a holder (`TestFIFOThatAnUnrecordedProcessHoldsKeepsItsBytes`).
