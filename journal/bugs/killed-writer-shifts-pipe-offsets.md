# A writer that was killed at a full pipe shifted the offsets

- **Found by:** An independent test of the core.
- **Symptom:** A later read was attributed to that write, and replayed before its real one.
- **Cause:** A send without an Exit counted with its whole payload.
- **Fix:** Bytes that nobody received are taken from such a send first, if others follow it.
- **Test:** `TestKilledWriterDoesNotShiftTheOffsets`.
- **Failed attempt:** With two killed writers the first lost all its bytes, as a second tester found. It keeps those that were received before the next send began.
