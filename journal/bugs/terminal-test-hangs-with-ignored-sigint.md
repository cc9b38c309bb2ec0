# The test of a terminal hung if it inherited an ignored SIGINT

- **Found by:** the search for the cause of one hang of `TestRealLocalChannels/pexpect`. That run's environment was not kept, so this cause is likely but not proven for it.
- **Symptom:** after `trap '' INT` the test hangs, and so does its script without recording. A shell without job control starts each background command in that state.
- **Cause:** the test. It ends a loop of bash with Ctrl-C, and bash cannot trap a signal that was ignored at its start.
- **Fix:** `local_channels.py` restores the default action first. The assertions are unchanged.
- **Test:** `(trap '' INT; go test ./internal/analysis/causal -run TestRealLocalChannels/pexpect)`.
- **Cost:** none. The product is unchanged.
