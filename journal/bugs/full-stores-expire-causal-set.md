# Full stores expired the causes of a failure

- **Found by:** Independent test of the stores.
- **Symptom:** The stores filled within 3 s of a failure, or before a mark. The writers expired early.
- **Cause:** Full stores refused holds, so early expiry ignored the pending ones. Other expiries waited for only one more period.
- **Fix:** Holds use the reserve as pins do. Every expiry waits for the earlier selections, without a limit, and early expiry begins only after those from before the stores were full.
- **Cost:** Early expiry begins a pass later, or up to a minute later while scripts are running.
- **Test:** `TestFullStoresSaveHoldsAndExpireNothingWhileOneIsPending`, `TestExpiryWaitsForHoldsBeyondAnotherRetentionPeriod`.
