# A full signal queue killed a script with threads

- **Found by:** an independent test of the core.
- **Symptom:** with `RLIMIT_SIGPENDING` exhausted, a script died of `SIGSTKFLT` once a thread computed for 100 ms while another waited.
- **Cause:** the kernel delivered the shim's preemption signal without its siginfo, so it counted as the script's and got the default action.
- **Fix:** in a thread whose preemption was ever requested, such a signal without a sender is the shim's.
- **Cost:** that thread ignores a `SIGSTKFLT` that root sends from outside its PID namespace.
- **Test:** the case `preemption_with_full_signal_queue` of `TestShimKeepsNativeSemantics`.
