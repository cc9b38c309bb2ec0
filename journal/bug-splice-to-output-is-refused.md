# splice to standard output failed only when recorded

It was a documented limit: the shim returned `EINVAL` so that callers would use `write`. A script that called `os.splice` failed. [An emulation](bug-copy-calls-fail-when-recorded.md) had lost data.

The call is now the kernel's. A source that is a file is read afterwards, as for `sendfile`. A pipe is copied first with `tee`, and a stream socket with `MSG_PEEK`. Both leave the bytes in place, so an interrupted call loses nothing.
If another reader is seen to take bytes in between, `output_exact` is false. A splice from a pipe to the output costs about 15 more system calls. Inference now also sees the files that `splice` reads and writes.

Still open: from a datagram socket, a device or `/proc`, and to a connection on descriptor 1 or 2, the call fails as before. Their bytes cannot be copied without consuming them, or would be missing from a decoded connection, and a gap there would stop programs that fall back from replaying.

Tests: the cases `splice_to_output`, `splice_socket_to_output` and `splice_to_output_waits` of `TestShimKeepsNativeSemantics`, and `TestLogsHaveSplicedOutput`.
