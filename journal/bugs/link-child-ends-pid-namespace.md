# Replacing the executable link ended a new PID namespace

An independent test of [an earlier fix](running-program-overwritten.md) found that every `fork` failed after `unshare --pid`. The shim's short-lived child had been process 1 of the namespace.
The shim now leaves the link alone if its children would be in another namespace.

Test: `TestReplacingTheExecutableLinkDoesNotAffectChildren`.
