# Open: a process that the machine kills is reported as a divergence

- **Found by:** an independent test of workers.
- **How it showed:** after an out-of-memory kill on one worker, the replay ended with `diverged` at an access that did not differ.
- **Cause:** the sandbox's first process ignored `SIGCHLD`, so every death looked like a crash.
- **Failed attempt:** it reaped its children in a handler and noted a `SIGKILL`. It then died once while many children ended, so the change was undone. The suspected cause is that the handler had `SA_NODEFER` and an empty mask, and so could nest.
- **Test:** `TestProcessThatTheMachineKillsIsNoDivergence` in `replay`, expected to fail.
