# A link of a restarted agent made a complete run lost

- **Found by:** Independent test of the stores.
- **Symptom:** Once a job had moved to another host and the first host's starts had expired, the run was `lost` for good.
- **Cause:** No expiry removed a link whose stream was never written, and links of an agent without streams show a loss.
- **Fix:** Such a link expires with its agent's last start.
- **Test:** `TestLinkWithoutAStreamExpiresWithTheLastStartOfItsAgent`.
- **Cost:** None.
