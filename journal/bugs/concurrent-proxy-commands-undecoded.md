# Only the last of concurrent `ProxyCommand` sessions was decoded

- **Found by:** Independent test of the connectors.
- **Symptom:** `history` showed one of four commands.
- **Cause:** One variable held the tunnel that awaited its first receive.
- **Fix:** There is one for each relay process.
- **Test:** `TestConcurrentRelaysEachHaveATunnel`.
- **Cost:** None.
