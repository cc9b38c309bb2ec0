# `postmortem` missed a reported exception, or named another one

- **Found by:** Independent tests of the replay and of the clients.
- **Symptom:** It denied a traceback that was buffered, or printed after its handler, as by `unittest`. It missed an uncaught exception if a file was flushed as the interpreter ended. In both cases it could name a tolerated exception. A gap in a failed child made every `continue` with `break exception` fail.
- **Cause:** It took whatever exception was handled at the last write, or at the last one with "Traceback", and never compared it with the text. A write behind a gap was an error.
- **Fix:** An exception counts as printed only if the text has its type. It is also searched where Python checked the source files of that text, which it does when it formats one. An uncaught one is also searched at the last write to standard error. A call behind a gap has none.
- **Cost:** Up to 17 more inspections, and a second pass over the events, if the first ones do not match.
- **Test:** `TestPostmortemFindsTheReportedException`.
