# A test of the debugger started its second script before the first had blocked

- **Found by:** a review of the recent tests for assumptions about timing. It has not failed by itself.
- **Symptom:** with `reader` stopped as soon as its first line arrived, `TestDebuggerKeepsOrderWithoutEdges` got the end of that line from the last `step` instead of the first.
- **Cause:** the test. The line arrives before its write returns. If `reader` gets no processor until `sender` has started, the times place that return after accesses of `sender`, and the debugger rightly holds it.
- **Fix:** the test waits until `reader` has entered its read of the standard input. The assertions are unchanged.
- **Evidence:** on one core, with `SIGSTOP` before `sender` and `SIGCONT` after it, the test failed at least 3 of 6 runs before the change, and 0 of 20 after it.
- **Cost:** none. The product is unchanged.
