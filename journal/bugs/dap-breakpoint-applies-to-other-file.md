# A breakpoint was resolved once for all processes

- **Found by:** An independent test of the clients.
- **Symptom:** Of two equal copies of a script, an editor's breakpoint stopped only in the first. With two versions of one path it moved by the blank lines of the older one, and stopped in both.
- **Cause:** The local file was reduced to the first recorded path, and the line was moved by the first process that had it.
- **Fix:** Each process resolves the breakpoint by its own files, and an editor's breakpoint selects them by name and content.
- **Cost:** None.
- **Test:** `TestBreakpointMovesByTheVersionOfEachProcess`, `TestFixedIssues/dap-breakpoint-applies-to-other-file`.
