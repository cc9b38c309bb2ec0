# A closing line hid the exception, and a number split a group

- **Found by:** An independent test of the fixes. It was a regression.
- **Symptom:** After `logging.exception` and `sys.exit("sync failed")`, all exceptions shared one group. "device N did not answer" made 32 groups, which used up those of its script.
- **Cause:** A later error replaced the traceback. Every number that is an HTTP status counted, unless a list of words excluded it.
- **Fix:** The message has the exception and the later error. A status counts only if the words beside it identify it.
- **Cost:** A handled exception that varies splits the group of the later error. "sw1: 401" and "sw1: 503" share a group, as in 0.5.0.
- **Test:** The case `handled exception` of `internal/debug/message`, `TestMessagesOfOneBugShareAGroup`.
