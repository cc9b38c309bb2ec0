# `why` named a UDP socket as the listener of a TCP connect

- **Found by:** An independent test of `why`, with failures aimed at its rules.
- **Symptom:** A script that had only bound UDP "had listened there".
- **Cause:** Only addresses were compared.
- **Fix:** The types must agree, and a stream socket must have listened.
- **Test:** `TestDatagramSocketIsNoListenerOfAStream`.
- **Cost:** None known.
