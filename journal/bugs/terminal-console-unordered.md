# Commands through a serial port or pseudoterminal had no order

- **Found by:** Independent test of the connectors.
- **Symptom:** A read on a console replayed before the write that it showed.
- **Cause:** Only sockets had requests.
- **Fix:** A serial port or slave that a script opens by path is a peer, named by its device number. A slave whose master is recorded is no hidden component.
- **Test:** `TestCommandsOnAConsoleAreRequests`.
- **Cost:** None.
