# `RENAMENX`, `COPY` and `SPOP` lacked a read

- **Found by:** an independent test of recording, which tried pairs of commands in both orders on a real Redis.
- **How it showed:** `RENAMENX` with the reply 0 did not follow the write of its source, so a live replay diverged. `COPY` was not ordered against a change of its source's time to live, nor `SPOP` with a count against other members.
- **Cause:** the decoder omitted these reads.
- **Fix:** it adds them, for ordering only.
- **Test:** `TestImplicitReadOfRedisFollowsItsWrite` in `analysis/causal`.
