# A process that the machine killed was reported as a divergence

- **Found by:** an independent test of workers.
- **How it showed:** after an out-of-memory kill on one worker, the replay ended with `diverged` at an access that did not differ.
- **Cause:** the sandbox's first process ignored `SIGCHLD`, so every death looked like a crash.
- **Fix:** it reaps its children in a handler and notes a `SIGKILL`, which no replayed code can send. The replay then fails with an error, and workers move the scripts. The filter now allows `wait4`.
- **Failed attempt:** the first handler had `SA_NODEFER` and an empty mask. It nested until the stack overflowed, in 8 of 20 runs with 400 simultaneous exits. `SIGCHLD` is now blocked in it.
- **Tests:** `TestProcessThatTheMachineKillsIsNoDivergence` in `replay`, and `TestTemplateSurvivesSimultaneousExits` in `sandbox`.
