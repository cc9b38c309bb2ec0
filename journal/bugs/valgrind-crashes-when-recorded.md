# A program under Valgrind crashed when recorded

- **Found by:** an independent test of the core.
- **Symptom:** `valgrind /bin/echo` died of `SIGSEGV`, and a static guest of `SIGILL`.
- **Cause:** the shim hooked and patched the guest's code, which Valgrind then translated.
- **Fix:** the kernel executes the tool that Valgrind's launcher starts, and the recording has a gap. Both are recognized by their file names.
- **Cost:** the guest is not recorded. Other binary translators were not tried.
- **Test:** `TestToolOfValgrindRunsUnrecorded`.
