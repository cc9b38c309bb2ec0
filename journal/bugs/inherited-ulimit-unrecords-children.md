# Children ran unrecorded under an inherited `ulimit -f`

An independent test of [an earlier fix](ulimit-unrecords-children.md) found this for programs outside `/usr` of users other than root. The shim replaced the executable link although the limit prevented
the copy of the shim that each later exec then needs.

It now leaves the link alone under a low `ulimit -f` or `-n`. The kernel therefore does not [deny writes to such a program](running-program-overwritten.md).

Test: `TestReplacingTheExecutableLinkDoesNotAffectChildren`.
