# The page said that no script failed although one had an unknown status

**Found by** an independent test of the operator's tools.

**Symptom.** The only script had run unrecorded and exited with 1.

**Cause.** One heading served every run without an explanation.

**Fix.** It says that no script is known to have failed.

**Cost.** None.

**Test.** None: only the heading changed.
