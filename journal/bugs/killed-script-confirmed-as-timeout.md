# `why` confirmed a timeout for a script that another script had killed

**Found by** an independent test of the clients and connectors.

**Symptom.** "main timed out", 1 s into a wait of 60 s, without the recorded `kill`.

**Cause.** Only the edges into the victim were searched for a sender, and a signal without a handler has none.

**Fix.** `why` reads the other scripts of the PID namespace for a call that sent the fatal signal to the victim or its group after its last access. The wait is then "interrupted", and the kind is `killed` unless it has a blocker such as a lock.

**Cost.** Up to 10 million more events are read for a killed script. `edges` still has no edge to the first process of a script that had no handler, since it has no access there.

**Test.** `TestSignalOfAnotherScriptIsNoTimeout`.
