# One worker that was down ended the replay

- **Found by:** A review of the documented limits.
- **Cause:** A failed probe was an error, although a later failure only moves the worker's scripts.
- **Fix:** A worker that the command or its neighbor cannot reach is left out, with a notice. A refusal and a revoked certificate remain errors.
- **Test:** `TestWorkerThatIsDownAtTheStartIsLeftOut`.
