# A signal that the script's own call raised was delivered late

An independent test of [an earlier fix](signal-lost-before-blocking-call.md) found that the SIGWINCH of a `TIOCSWINSZ` interrupted the next sleep. It had stayed deferred, since an `ioctl` may prepare a wait.
A signal that arrives as a call returns is now always delivered there.

Test: the case `signal_raised_by_own_write` of `TestShimKeepsNativeSemantics`.
