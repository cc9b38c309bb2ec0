# Line steps missed `except` clauses

**Found by** comparing steps in both directions with `sys.settrace`, on eight builds of Python.

**Cause.** A frame that was in a call when a search began was assumed to continue with its next instruction. After an exception or an `await` it does not, so a line was missed or invented, depending on the direction. Before 3.11 the hook also does not see the first instruction of a handler.

**Fix.** From 3.11 each record has the frame's previous instruction. Before that, handlers are found in the bytecode.

**Test.** `TestStepsVisitTheLinesThatPythonReports` in `debug/player`.
