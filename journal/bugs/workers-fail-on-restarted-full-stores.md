# Workers failed once full stores had been restarted

- **Found by:** Independent fault test.
- **Symptom:** A replay exited with 4: "unknown until caught up".
- **Cause:** The check of a certificate needed two caught-up stores, and a full store cannot catch up.
- **Fix:** The answers of all three suffice, as for a listing.
- **Test:** `TestFullStoresThatCannotCatchUpAnswerWhetherACertificateIsRevoked`.
- **Cost:** None.
