# A dialog with `ssh HOST PROGRAM` was one request

**Found by** an independent test of the clients and connectors.

**Symptom.** Replay returned another script's write before it was sent.

**Cause.** An exec channel was always one command.

**Fix.** If the client sends after output has begun, the opaque decoder splits the channel into turns.

**Cost.** None was measured.

**Test.** `TestDialogOnAnExecChannelHasTurns`.
