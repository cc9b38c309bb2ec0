# A process that the machine killed was reported as a divergence

- **Found by:** an independent test of workers.
- **How it showed:** after an out-of-memory kill on one worker, the replay ended with `diverged` at an access that did not differ.
- **Cause:** the sandbox's first process ignored `SIGCHLD`, so every death looked like a crash.
- **Fix:** it reaps its children and notes a `SIGKILL`, which no replayed code can send. The replay then fails with an error, and workers move the scripts. The filter now allows `wait4`.
- **Test:** `TestProcessThatTheMachineKillsIsNoDivergence` in `replay`.
