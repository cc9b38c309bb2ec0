# One run that crashed the decoder made its whole batch coarse

- **Found by:** Independent review of the code.
- **Symptom:** Up to 2,048 runs moved to the slow queue, and after a second crash lost their exact summaries. Errors of decoders were not logged.
- **Cause:** The crash was counted for each run of the batch.
- **Fix:** A failed batch is halved until one run is left. The error of a decoder is logged.
- **Test:** `TestRunThatCrashesTheDecoderMakesNoOtherRunCoarse`.
