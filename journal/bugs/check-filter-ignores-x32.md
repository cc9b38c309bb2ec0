# The filter of `check` ignored calls of the x32 convention

- **Found by:** A review of the code.
- **Symptom:** On a kernel with x32, such a call would have passed the tracer and the refusal of `AF_VSOCK`. That was not observed.
- **Cause:** The filter allowed every number that it did not know.
- **Fix:** The refusals moved to one filter of the sandbox, for scripts and servers, which also fails each x32 call with `ENOSYS`.
- **Cost:** None.
- **Test:** `TestFilterRefusesWhatNamespacesDoNotConfine`, in an interpreter of the filter.
