# The undivided index kept every closed connection in memory

- **Found by:** an independent test at scale.
- **How it showed:** a script that connects for each request cost about 2 kB of peak memory per connection.
- **Cause:** whether a socket has a recorded peer is known only after the scan.
- **Fix:** closed client sockets are spilled, and loaded only if a recorded server has their port or first request. For 2 million generated HTTP connections, the peak fell from 4,045 to 856 MiB.
- **Limits and cost:** connections to a recorded server, and those that received nothing, still stay in memory.
- **Test:** `TestClosedConnectionsToAHiddenComponentNeedNoMemory` in `analysis/causal`.
