# `why` confirmed a race whose effect had ended

- **Found by:** An independent test of the on-call tools.
- **Symptom:** An old lost update was `confirmed`, although it had been repaired, or a later job had removed the element, flushed, expired, overwritten or reset the key.
- **Cause:** The trial adds the lost change to the last read. That passes for any race that once lost the element, and only some of the paths to a finding stopped at a blind write of the same key.
- **Fix:** `hasEffectEnded` is applied on every path. It walks from the race to the read, and rejects the race after a blind write, also a wide one, after a write that has the lost change, or after a read that shows an unknown replacement. The steps show the later changes. Rejecting the race at any unexplained read was not tried: across runs, only some of the writers are opened.
- **Cost:** After a flush or an expiry that another write follows, `why` names no cause.
- **Test:** The cases of `TestOccurrenceAccountsForTheValue` with a repair or an overwrite, and `TestOnlyTheTestedEventIsConfirmed`.
