# A refused step left no gap

- **Found by:** an independent test of the client.
- **Symptom:** a step ran unrecorded, and the replay said `reproduced`: during a restart of the agent, with an invalid configuration, and for every `sudo -b`. With a paused agent each `sudo` of an ordinary user took 2 s.
- **Cause:** steps had a copy of the admission that saved no refusal. The check before a linked `sudo` was a third copy, without the wait for a restart and without the test for a paused agent. The agent accepted only a step with a running ancestor in its script.
- **Fix:** `Client.Admit` serves both, and the check no longer asks the agent. A step knows no configuration, so its refusal goes to the ring directory, and the agent adds the run and applies the policy. It remembers at least the last 8,192 scripts for that.
  A `sudo` after an upgrade of `reprise`, which starts no step, is a gap of its own process.
  The shim notes the PID of each launcher in the ring, which identifies the command of `sudo -b`.
- **Cost:** five calls of `sudo` with a paused agent took 0.26 s, against 10.1 s. Replays that lack a refused step are now `partial`.
- **Not covered:** the refusal of a background step whose script an earlier agent had already removed.
- **Tests:** `test/recipes/refused_steps_test.go`, `TestBackgroundSudoIsAStep`.
