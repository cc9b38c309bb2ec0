# splice to standard output failed only when recorded

It was a documented limit: the shim returned `EINVAL` so that callers would use `write`. A script that called `os.splice` failed. [An emulation](copy-calls-fail-when-recorded.md) had lost data.

The call is now the kernel's. A source that is a file is read afterwards, as for `sendfile`. A pipe is copied first with `tee`, which leaves its bytes in place, so an interrupted call loses nothing.
If another reader is seen to take bytes in between, `output_exact` is false. A splice from a pipe to the output costs about 15 more system calls. Inference now also sees the files that `splice` reads and writes.

Still open: from a socket, a device or `/proc` the call fails as before. Their bytes cannot be copied without consuming them, or would be missing from a decoded connection, and a gap there would stop programs that fall back from replaying.

Tests: the cases `splice_to_output` and `splice_to_output_waits` of `TestShimKeepsNativeSemantics`, and `TestLogsHaveSplicedOutput`.

An independent test broke two parts. Copying a stream socket with `MSG_PEEK` hid replies from the decoders and hung with `SO_RCVLOWAT`, and was undone.
An inherited seccomp filter could kill the script at the shim's `tee`, so the call now fails under any filter (`TestInheritedFilterDoesNotKillAtSplice`).
