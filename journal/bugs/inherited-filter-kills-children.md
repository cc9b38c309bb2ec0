# A seccomp filter that preceded `record` killed the script's children

**Symptom.** Under a filter that kills at `execveat`, each child died of `SIGSYS`. One that kills at `open`, `statx` or `fgetxattr` killed the script itself. Natively none of them makes those calls.

**Cause.** The shim rewrites the filters that a script installs, but cannot read an inherited one.

**Fix.** If there is a filter, `record` makes the shim's calls with invalid arguments in a child, and one by one if that child is killed. A fatal call denies a capability (`capture/shim/capabilities.go`) or refuses the script.
Without `execveat` the shim executes itself through `/proc/self/fd`. The same mask replaces `has_seccomp_filter`, and passes through an exec in place of two fields of the ring, which had affected the whole script.

**Not covered.** A filter that kills at some arguments of a call that `record` itself makes, such as `prctl`.

**Tests.** `TestFilterThatPrecedesRecordKillsNoProcess`, `TestEachCallOfTheShimIsProbedOrKnownToBePermitted`.
