# A node that was restarted right after SIGKILL found its port in use

`cluster up` took a free node lock to mean free ports. The kernel drops a POSIX lock when it closes the descriptor, but releases
sockets and `flock` locks later in the exit. On a busy machine the successor started in between, and ended with "address already in use".

Stores, agents and workers now wait up to 5 s for a port or a directory lock, as the agent already did for its directories.
`TestListenWaitsForThePredecessorsPort` covers the port.
