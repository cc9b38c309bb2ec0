# The fault checks excused any absent script after the loss of a host

**Found by** an audit of the fault tests.

**Symptom.** One `lost_host` stood for any number of scripts of any age if timing was not judged. The check of many starts accepted a run that was missing without a trace.

**Cause.** The tail was the length of the absent script, and not its distance from the loss. Nothing compared the host or the time of the gap.

**Fix.** The gap and `ls` must name the host, no earlier recording may have the script, and on one machine no later script may be saved. The tail counts from the start of the script to the loss, and the limit after an outage is that outage plus 250 ms, in place of 2 minutes. In the check of many starts an absent run needs a window of its host and time, or an expiry in the log of a store.

**Test.** The mutant `OmitsAScript`, `TestLostHostStandsOnlyForItsLastScripts` and `test_absent_start_needs_a_window_of_its_host_or_an_expiry`.
