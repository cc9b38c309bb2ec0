# `splice` between a socket and standard output failed when recorded

- **Found by:** a review of the documented limits.
- **Symptom:** `EINVAL`, which ends a program without a fallback.
- **Cause:** the shim refused the call so that its bytes would not be missing from the output or from the decoded connection.
- **Fix:** it copies a stream socket with `MSG_PEEK` before the call, as it does a pipe with `tee`, and the decoder reads those bytes. Under a seccomp filter, a call that involves no socket and no output is now made too.
- **Cost:** one more copy of those bytes.
- **Test:** `TestSplicedRequestAndReplyAreDecoded`, and the case `socket_splice_to_output` of `TestShimKeepsNativeSemantics`.
- **Open:** `device-splice-to-output-is-refused`. A device or a file in `/proc` cannot be read without consuming or changing its content, and a filter may kill the process at `tee`. Making those calls would put a gap in every program that falls back today.
