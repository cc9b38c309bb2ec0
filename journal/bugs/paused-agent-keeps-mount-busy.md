# Open: a paused agent keeps a mount busy

**Symptom.** `umount` fails with "target is busy" after a script has read more than its ring holds, or run a program in a chroot or mount namespace.

**Cause.** The script has sent the descriptor of that file to the agent, which cannot close it while it is paused.

**Fix.** A file whose reads fit in the ring is no longer sent. No fix for the other cases was built.
Not sending would lose the code and large reads of every container with a volume. A file handle holds no mount, but opening one takes `CAP_DAC_READ_SEARCH` and a descriptor on that mount, which the agent cannot get in a private namespace that has ended.

**Test.** `TestScriptMayUnmountAfterFillingRingOfPausedAgent` is expected to fail.
