# A signal during a computation did not end the next wait

An independent test of the client found that 12 of 12 Python, Perl and bash workers hung after a SIGTERM that ended them natively.

The shim deferred the signal to the next call, ran the C handler before that call, and then made it. An interpreter's handler only sets a flag, and the last check
of that flag precedes the call. A native window of a few instructions had become the whole computation.

The shim now makes a blocking call first, and a timer interrupts it in place of the signal. That is what a slightly later signal does natively, so the format of the events is unchanged.

| Attempt | Result |
|---|---|
| Interrupt only the next call | Not enough. `time.sleep` first reads the clock, `os.read` allocates, `input` writes its prompt, and bash's `read` reads the signal mask. The signal now stays deferred at such calls and steps |
| Deliver at the first of those that repeats | bash's `read -t` reads the clock twice with the same stack pointer, and 9 of 20 workers hung. A repetition now counts after 0.5 ms of CPU time |
| Deliver after any futex wait | Python waits as it hands over its interpreter lock, and 9 of 300 threaded workers hung. Now 0 of 300 do, against 3 of 300 natively |
| Run the handler at the interrupted instruction | Not built. Replay cannot find that point in an interpreter, so each such signal would be a gap |

The last of these is the fallback if the kernel refuses the timer (`RLIMIT_SIGPENDING`). A loop without calls had then never got its signal.
A signal during the wait for the output lock had restarted the write; it now interrupts the write if that blocks.

A wait that the signal would not end natively either still begins, although the signal came first: that of Perl's backticks, for example. Other signals than SIGINT, SIGTERM and SIGALRM
[preempt the script early](early-signal-ends-later-sleep.md).

Tests: `TestSignalDuringComputationEndsTheNextWait`, and the case `spin_loop_without_timers` of `TestShimKeepsNativeSemantics`.
