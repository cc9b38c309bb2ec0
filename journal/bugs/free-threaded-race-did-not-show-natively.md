# The race of a corpus script did not show natively

**Symptom.** `TestNative` failed once: `thread/free_threaded_race.sh printed the same output every time`.

**Cause.** Its only output was the counter of a race. Both executions printed the same one, presumably because the busy machine ran the threads in turn.

**Fix.** It prints the time too, as other scripts do. A replay must still print the recorded counter.
