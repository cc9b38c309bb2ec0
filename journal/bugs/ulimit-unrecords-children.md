# Children ran unrecorded after `ulimit -f`

An independent test of [an earlier fix](running-program-overwritten.md) found this for users other than root. Once the executable link is replaced, each exec copies the shim to a new file, which a low
`ulimit -f` or `-n` prevents. The shim now makes that copy before the script lowers either limit, and keeps its three descriptors as it does for a chroot.

Test: `TestReplacingTheExecutableLinkDoesNotAffectChildren`.
