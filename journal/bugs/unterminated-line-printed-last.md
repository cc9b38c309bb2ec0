# A last line without a line feed was printed after all other output

**Found by** a test with current releases of curl and Python.

**Symptom.** In the merged output of a replay, what `curl` or `printf` wrote last appeared at the very end, after the lines of scripts that ran much later. Several such lines came in a random order.

**Cause.** The console holds a partial line until its line feed, and did not learn that the script had ended.

**Fix.** When the last process of a script ends, the engine completes its partial lines, also on workers. Lines that remain after a halt, or with `--run-ahead`, are printed in the order of their scripts. Printing a partial line as soon as another script writes was rejected: it would split lines and secrets.

**Cost.** None was measured. The line is ordered as the script's end is, not as its write.

**Test.** `TestPartialLineAppearsWhenItsScriptEnds`.
