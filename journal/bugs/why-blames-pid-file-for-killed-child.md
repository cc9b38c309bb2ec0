# `why` blamed a PID file for a child that another script had killed

**Found by** an independent test of the fixes.

**Symptom.** After `kill -KILL $(cat worker.pid)`, the write of that file was the unconfirmed cause, and the kill was only a step.

**Cause.** A signal that ended a sleep ranked as an idle wait, below any value that the message names. The shell's message has the PID.

**Fix.** A fatal signal that a recorded call of another script sent ranks above unconfirmed leads.

**Test.** `TestKillByAnotherScriptOutranksItsPIDFile`.
