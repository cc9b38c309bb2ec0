# SIGTERM did not end a wait for a hung mount

An independent test of the client found that `timeout 1 df MOUNT` never ended if the mount's server did not answer.

The shim handled every fatal signal to note the exit status, and the kernel ends a killable wait only for a signal without a handler.

The six signals that are used to end scripts now have their default action during any call that may reach such a server. The handlers return at the next access to
something else, so a sequence of file calls costs one change. Each change takes six system calls, and the first use of a descriptor takes a `statx`.

Removing the handlers altogether would lose the result of an interrupted write and, before Linux 6.15, the status of most killed scripts. `fstatfs` would identify the file system, but hangs itself.
On those older kernels a script that such a signal kills right after a file call can now have an unknown status, unless its parent is recorded.

Test: `TestHungMountBlocksOnlyItsCaller/signal`.
