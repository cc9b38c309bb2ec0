# A long computation before many untimed calls was a divergence

- **Found by:** An independent test of replay.
- **Symptom:** A script that computed for 35 s and then made 40,000 `stat` calls "made no call for 20s".
- **Cause:** The watchdog looked for the next recorded time only in the loaded block of events.
- **Fix:** It reads on until it finds one, once for each stall.
- **Test:** `TestTimeoutIncludesTheRecordedTimeBeforeManyUntimedCalls`.
