# Ordinary words were masked in a whole recording

- **Found by:** An independent test of the fixes of masking.
- **Symptom:** After `PROXY_AUTH=disabled` in a shell script, or the reply `healthy` to `GET /check_token`, those words were `***` everywhere.
- **Cause:** The new rules for bare words and for HTTP paths took any value.
- **Fix:** They skip the usual words of a flag, and a short word under a name that starts with a verb such as `have` or `skip`.
- **Rejected:** Skipping every short word, which would show `DB_PASS=changeme`.
- **Test:** `TestFlagsAndStatusRepliesAreNoSecrets`.
- **Cost:** A short password under such a name is not learned. An unusual word of a flag is still masked.
