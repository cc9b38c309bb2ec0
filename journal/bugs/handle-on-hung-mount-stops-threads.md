# `O_PATH` and `bind` on a hung mount stopped all threads

- **Found by:** an independent test of recording's effects.
- **Symptom:** a watchdog thread never ran while another one opened a hung FUSE mount with `O_PATH`, or bound a Unix socket there.
- **Cause:** the shim's `fstat` after the open asked the server, which the open itself does not. `bind` counted as immediate, so its thread kept the run lock.
- **Fix:** such a descriptor is identified without a request, and a `bind` to a path releases the lock.
- **Not covered:** the `fstat` after an `mmap` of a file on such a mount, and a `dup2` that closes a socket with `SO_LINGER`.
- **Test:** `TestHungMountBlocksOnlyItsCaller`.
