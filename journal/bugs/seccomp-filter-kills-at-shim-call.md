# A script's seccomp filter killed it at the shim's calls

It was a documented limit. A filter that forbade `prctl`, `readlink`, `open` or `getsockopt` killed the process at its next fork, thread, relative `open`, `accept` or exec.

The filter's prefix now allows the two requests that start a thread. The shim marks its other optional calls in their unused sixth argument, and the filter's fatal returns jump to a suffix that turns only those into `ENOSYS`.
Allowing them was rejected, because that would weaken the script's sandbox. An independent test found that the first version handled only one fatal action of a filter; now it is four.

Tests: the cases of `filters.c` in `TestShimKeepsNativeSemantics`.
