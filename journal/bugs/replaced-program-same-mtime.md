# The recording held a program that had not run

An independent test of the client replaced a tool by one of the same size and modification time while the agent was down. Replay ran the new one, and diverged with no gap.

The agent ignored the change time, because `chmod` and `ln` alter it too. It still saves such a file, and now marks the mapping as a gap. Replay continues past it, and halts there if a call differs.

Test: `TestFileThatChangedBeforeItWasSavedIsGap`.
