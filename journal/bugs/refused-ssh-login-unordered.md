# A refused SSH login had no edge

**Found by** an independent test of the clients and connectors.

**Symptom.** Replay refused it before another script had removed the key.

**Cause.** The request had no operation.

**Fix.** It reads the server's state, as a refused SQL login does.

**Cost.** None was measured.

**Test.** `TestRefusedLoginIsAFailedRequest`.
