# `why` ruled out a race if the script read JSON line by line

An independent test of shell scripts found it. `awk` parsed an indented document.

**Cause.** The trial put the changed document on one line.

**Fix.** It keeps the indentation. The members of a rewritten object are still sorted by name.

**Test.** `TestTrialHasTheReplyOfTheOtherOrder`.
