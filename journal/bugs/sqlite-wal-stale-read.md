# A second SQLite connection read outdated rows

An independent test of the client found that a script with two connections to a WAL database, one with an open cursor, missed another process's commit for seconds.

The shim refreshed its private view of the WAL index at accesses, relying on a file lock at the start of each transaction. SQLite takes none if the process already holds it.

The shim now counts the opens of the log. From the second on, it compares the header of the index after every call, and after each 100 ms of CPU time without one. A script can then learn
of a commit earlier only through other shared memory. If it has any, the view is replaced by the shared index, and replay may halt at the gap of that mapping; see [the later fix](sqlite-with-shared-counter-halts.md).
The same timer refreshes a packet ring that a program polls without waiting.

The order in which stores are published was read again. `nBackfill` precedes the header at a reset, which is harmless: the writer holds the read locks, and if it is killed in between, the frames are only copied again.
But page numbers were cleared before their hash slots, and a packet's status was written before its content. Both are now in the original order. Neither was seen to fail.

Tests: `TestSecondSQLiteConnectionSeesEachCommit`, `TestRecordedAndUnrecordedSQLiteClientsShareDatabase`, and the case `polled_packet_ring` of `TestShimKeepsNativeSemantics`.
