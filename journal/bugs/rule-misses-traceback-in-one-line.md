# A rule missed a traceback within one line, and an exception group

- **Found by:** An independent test of the fixes.
- **Symptom:** A JSON line with a traceback raised no alert while its worker idled. For an exception group, the next line of output became the message.
- **Cause:** Any line that contained the header began a traceback, which ended at the first line without indentation.
- **Fix:** The header must end its line. A group ends with its margin, and stands for its first member.
- **Cost:** None.
- **Test:** `TestMatchesAreExceptionsOrSingleLines`.
