# A replay without any change did not end as recorded

- **Found by:** An independent test of `why`.
- **Symptom:** No experiment ran for a script that `SIGALRM` had ended, and in 4 of 46 other failures.
- **Cause:** The simulated kernel delivered no signal. It also lacked `sigsuspend` under `timeout`, a start at a `SIGCHLD`, the timeout of a futex, an eventfd, a connection that never completes and a failed write.
- **Fix:** A trial models each. A recorded `SIGALRM` interrupts a copy that is still blocked at its time, unless the copy has stopped its timer. A control must also print the recorded error, since every exception gives the same status.
- **Test:** The scenarios `alarm_ends_sleep` and `futex_times_out`, `TestEventCounterWakesAPoll` and `TestControlWithAnotherErrorConfirmsNothing`.
- **Failed attempts:** Other signals are still not delivered. The control then fails, and a note says so.
- **Cost:** None known.
