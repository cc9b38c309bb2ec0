# Each exec sent libc to the agent as a large file

- **Found by:** `strace` of a recorded shell loop.
- **Cause:** the dynamic loader reads 832 bytes of each library, and reads from 512 bytes on made the shim connect to the agent.
- **Fix:** the limit is 1 KiB.
- **Test:** none. It changed only the [time of an exec](../recording-cost.md#threads-keys-and-starts).
