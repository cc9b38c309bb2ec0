# A replay without any change did not end as recorded

- **Found by:** comparing failures with passing starts. On 4 of 46 failures the control of the experiments failed, so nothing could be confirmed.
- **Cause:** The simulated kernel of a trial lacked several behaviours: `sigsuspend` under `timeout`, a start at a `SIGCHLD`, the timeout of a futex, a connection that never completes, and a failed write. `WNOHANG` also reaped a child that was killed only later.
- **Fix:** The trial models each. A control must also print the recorded error, since any exception gives the same exit status. Node.js's event loop and timeouts on a child's pipe still fail the control, and a note says so.
- **Test:** `TestControlWithAnotherErrorConfirmsNothing`, and the scenarios of `testbed/whycheck/across_runs`.
