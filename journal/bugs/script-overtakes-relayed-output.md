# A script's output overtook that of its privileged child

- **Found by:** a test that stopped the relay.
- **How it showed:** a setuid child wrote a line and then signalled its parent, whose line reached their real output first. A relay that was killed at a full pipe lost 64 KiB.
- **Cause:** only a wait for the child made the script wait for the relay. The relay read bytes before it knew that it could write them.
- **Fix:** before each write to a standard stream, the shim has each relay empty its pipes. The relay waits until the target has room, and moves more than a page with `splice`.
  It copies less than that, because a pipe does not merge moved buffers, and sixteen short lines would have filled it.
- **Tests:** `TestOutputOfRunningPrivilegedChildKeepsItsOrder`, `TestRelayThatIsKilledAtFullPipeLosesNothing`.
