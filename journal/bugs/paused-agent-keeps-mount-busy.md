# Open: a paused agent keeps a mount busy

**Symptom.** `umount` fails with "target is busy" after a script has read more than its ring holds, or run a program in a chroot or mount namespace.

**Cause.** The script has sent the descriptor of that file to the agent, which cannot close it while it is paused.

**Fix.** A file whose reads fit in the ring is no longer sent. A fix for the other cases was not attempted.

**Test.** `TestScriptMayUnmountAfterFillingRingOfPausedAgent` is expected to fail.
