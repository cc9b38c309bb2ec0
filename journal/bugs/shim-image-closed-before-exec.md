# A garbage collection closed the shim's image before its exec

- **Found by:** intermittent failures of four tests of replay, whose scripts "never started".
- **Cause:** `ExecRecorded` executes the image by its descriptor's path, and did not keep the file alive. `record` does so itself, so only the tests' launcher was affected.
- **Wrong guess:** that the launcher was taken for dead during an exec from another thread. 12,000 such execs did not show that.
- **Fix:** `runtime.KeepAlive`. The harness now prints the launcher's error.
- **Check:** with the race detector on busy cores, 8 of 1,671 starts failed without the fix, and none of 1,647 with it. No test forces the collection.
