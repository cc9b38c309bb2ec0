# `why` confirmed an error that the script had caught, or that followed its failure

- **Found by:** An independent test of the fixes.
- **Symptom:** After `traceback.print_exc()` and an unrelated exit, or for an `unlink` in a `finally`, the error was `confirmed`.
- **Cause:** Any traceback whose last frame was a call counted as the end of the script.
- **Fix:** The traceback must start at the module, be the last message, and chain no exception that reached the script's own code. One that is printed at module level before a silent exit needed [a further fix](traceback-before-silent-exit-confirmed.md).
- **Test:** `TestWordsOfAMessageConfirmNothing`.
- **Cost:** A script that prints in `atexit` gets `consistent`.
