# A live replay diverged at `EXPIRE key 500 XX GT` in a Lua script

- **Found by:** an independent test of live replay. Release 0.3.0 has it too.
- **Cause:** the prelude looked for `GT` and `LT` only in the first option, so the server compared with the postponed deadline.
- **Fix:** it skips a first `XX`.
- **Test:** the case `XX, GT` in internal/replay/live/indirect_state_test.go.
