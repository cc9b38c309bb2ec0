# The lengths of a queue reversed two pushes that were 28 s apart

- **Found by:** The cron fleet with `--faults outages`.
- **Symptom:** `history` listed the later push first.
- **Cause:** One script ended while all stores were down, so its times had no error bound. The order then followed the lengths that `RPUSH` had returned, although an unrecorded consumer had emptied the queue.
- **Fix:** Lengths do not order a queue if the wall clocks of such hosts contradict them by over 1 s. The edge is a guess either way.
- **Test:** `TestQueueLengthsDoNotReverseDistantPushesOfUnmeasuredHosts`.
- **Cost:** None.
