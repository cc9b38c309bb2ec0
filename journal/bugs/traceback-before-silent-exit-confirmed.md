# `why` confirmed an exception that the module had caught and printed

- **Found by:** An independent test of the fixes of `why`.
- **Symptom:** A script printed a traceback at the module level, and then exited with 1 for another reason and without a message. The handled error was `confirmed`.
- **Cause:** The output and the status equal those of an uncaught exception.
- **Fix:** The recorded source decides. A traceback proves nothing if its outermost line is inside a `try` or a `with`, and the script's own code can print a traceback.
- **Rejected:** The interpreter writes the first line before it opens the source, and the `traceback` module afterwards. But Python 3.13 prints through that module too.
- **Test:** `TestTracebackThatTheModuleMayHavePrintedConfirmsNothing`.
- **Cost:** Such a script gets `consistent`, unless a replay confirms the error.
