# Changes of the kernel under `sudo` had no order

- **Found by:** Independent test of the connectors.
- **Symptom:** A read of a route, sysctl or filter replayed before the change.
- **Cause:** Only the first tool of a command line counted, any query word made it a read, and paths were ignored.
- **Fix:** Each command of the line counts, with its paths in `/proc` and `/sys` and the operands of `sysctl`. One in another namespace changes the links and modules, on which all tables depend.
- **Test:** `TestReadFollowsEachChangeInAPrivilegedCommandLine`.
- **Cost:** A privileged read of a setting counts as a change.
