# `why` ruled out a race whose value went into a here-string

An independent test of shell scripts found it. The check was `grep ... <<<$value`.

**Cause.** Bash writes the string to a pipe that the same process reads. No edge leads from that write, so it counted as unread.

**Fix.** A changed write to a pipe that reaches no other process leaves the trial undecided.

**Test.** The scenario `value_passes_through_here_string`.
