# Open: `why` rules out a race if the script reads JSON line by line

An independent test of shell scripts found it. `awk` parsed an indented document.

**Cause.** The trial puts the changed document on one line.

**Attempt.** Keeping the indentation ruled out a race whose failing script had stored compact JSON and compared the text. It was undone.
