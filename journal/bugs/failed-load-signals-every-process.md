# The shim could signal every process

- **Found by:** an independent test of the client, by reading.
- **How it showed:** under a seccomp filter that fails `getpid`, a program that could not be loaded sent `SIGSEGV` to every process of its PID namespace.
  Only the test launcher gets that far: the agent refuses a script whose `getpid` fails, and a script's own filter always allows that call.
- **Cause:** two calls passed the result of `getpid` to `kill`, for which -1 means every process.
- **Fix:** the loader uses `tkill`. An exiting thread passes on its deferred signal with `rt_sigqueueinfo`, which also keeps the sender, and falls back to `kill` only with a positive ID.
  The client's other signals already use `tkill`, `rt_sigqueueinfo`, `rt_tgsigqueueinfo` or a timer, all of which reject an ID below 1.
- **Test:** `TestFailedLoadSignalsNoOtherProcess`, in a PID namespace. No test makes a signal arrive within a thread's exit.
- **Cost:** none.
