# `why` blamed the code for a reply that could not be parsed

- **Found by:** An independent test of `why`.
- **Symptom:** `ParseError: syntax error` was "an error in the script".
- **Cause:** The words "syntax error" were enough.
- **Fix:** After any input, only the messages of a compiler count.
- **Test:** `TestSyntaxErrorOfAnInputIsNoDefect`.
- **Cost:** None known.
