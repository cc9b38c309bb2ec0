# Open: `/proc/PID/exe` is wrong without a user namespace

**Symptom.** `pidof PATH` misses a program of a user other than root, without user namespaces or under a seccomp filter.

**Cause.** The kernel executes the shim, and replacing the link needs a capability that such a user has only in a user namespace.

**Fix.** None is known; see [the design](../mappings.md#the-executable-link).

**Test.** `TestProgramWithoutUserNamespacesHasItsExecutableLink` is expected to fail.
