# `why` confirmed a replica that did not exist

- **Found by:** An independent test of the on-call tools.
- **Symptom:** After an operator had set a value back, the cause was a confirmed read "from a replica, cache or snapshot".
- **Cause:** Every read of an older value was such a read, and the trial shows only that the value matters.
- **Fix:** That needs another peer, a reply or a snapshot that says so, or a later read that has the missed value. Otherwise the text names both explanations, and is at best `consistent`.
- **Cost:** A replica behind one address, whose value nobody reads again, is no longer confirmed.
- **Test:** `TestOnlyTheTestedEventIsConfirmed`.
