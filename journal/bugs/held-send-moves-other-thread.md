# Holding a send moved the work of other threads into a later period

- **Found by:** An independent test of [the fix for open requests](open-request-keeps-its-guess.md), which caused it. No release has it.
- **Symptom:** With one thread in `BLPOP` and another printing, `--until` left that script 21 s behind, or ran the others 27 s too far.
- **Cause:** A hold ended only at another request or an edge. Output has neither.
- **Fix:** Only polls, futexes and receives may follow a held send. Otherwise a late edge holds the reply.
- **Test:** `TestOutputDuringARequestKeepsThePeriodOfItsTime`.
