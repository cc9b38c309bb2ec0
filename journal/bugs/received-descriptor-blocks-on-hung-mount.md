# Receiving a descriptor of a hung mount blocked the process

An independent test of the client found that `recvmsg` never returned if it received a file of a FUSE mount whose server had stopped. All threads stood still, and `SIGALRM` had no effect.

The shim called `fstat` on each received descriptor, to recognize the script's standard output. That asks the server. It now uses `statx` with `AT_STATX_DONT_SYNC`, as it does to classify a descriptor.
The check for a write to a mapped file had the same mistake.

Test: `TestReceivingDescriptorOfHungMountDoesNotBlock`.
