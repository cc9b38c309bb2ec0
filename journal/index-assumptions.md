# What the causal index and the Redis decoder assume

**Problem.** Both were written from memory and tested against real programs, which shows only the cases that someone thought of. Each assumption was compared with its source.

## Redis

Sources: `protocol/RESP3.md` of redis/redis-specifications at 1252427; `src/` and `src/commands/*.json` of redis/redis at 4f8cdc2a1; and a running redis-server 7.0.15.
`internal/analysis/protocol/redis/server_test.go` repeats the comparison with the installed server: the keys, access and blocking flag of every command, 3,000 random commands against `DUMP`,
and 1,000 pipelines of subscriptions.

| Assumption | Source | Result |
|---|---|---|
| The type markers; a map has twice its count; attributes precede any value and are not part of it | RESP3.md | Right |
| A push occurs only at the top level and does not affect the order of replies | RESP3.md; `pending_push_messages` in networking.c | Right |
| No value is streamed (`$?`, `*?`) | RESP3.md | The specification has them and says that the server sends no streamed string. They end the decoding |
| Inline commands end at LF, have a size limit, and have these quotes and escapes; an empty one gets no reply | `processInlineBuffer`, `sdssplitargs` | Right |
| `MULTI` queues all but `EXEC`, `DISCARD`, `MULTI`, `WATCH` and `RESET` | `processCommand` | Right, but for `QUIT`, which ends the connection |
| Any error of `EXEC` discards the transaction; a null reply means a changed key | multi.c, `rejectCommand` | Right |
| `DISCARD` and `RESET` always take effect | `rejectCommand` | **Wrong**: with bad arguments the transaction stays open, and queued writes were taken as applied |
| `RESET` selects database 0 and ends `READONLY`, transactions and subscriptions | `clearClientConnectionState` | Right |
| `READWRITE` has no effect | `readwriteCommand` | **Wrong**: reads stayed marked as stale |
| An (un)subscribe has one confirmation per argument | pubsub.c | **Wrong** without arguments: one per subscription. A pipelined second one shifted every later reply |
| A count of 0 in a confirmation ends the RESP2 subscriber mode | `clientSubscriptionsCount`, `clientShardSubscriptionsCount` | **Wrong**: shard channels are counted separately |
| A subscription can be queued | `subscribeCommand`, `execCommand` | It can, but its confirmations exceed the array's length. It now ends the decoding |
| Only `CLIENT REPLY`, `MONITOR` and `(P)SYNC` break the pairing | `clientCommand`, replication.c | **Wrong**: `CLIENT REPLY ON` does not, and `REPLCONF ACK`, which has no reply, does |
| `SET` with `NX`, `XX` and `GET`; `GETEX`; `RENAME` onto itself; `LPOP` with a count | t_string.c, db.c, t_list.c | Right |
| `EXPIRE` leaves the value | `expireGenericCommand` | **Wrong** for a time in the past, which deletes. Only a time of 0 or less is known to be one |
| `PERSIST` is a read; `PFCOUNT` has one key | persist.json, pfcount.json | **Wrong** |
| `FLUSHALL` empties the selected database | The server | **Wrong**, and was documented. It now covers 16 |
| A failed command observed nothing | t_list.c, db.c | **Wrong** for `WRONGTYPE` and "no such key", which were left unordered |
| A blocking pop touches only the key that it returns | The server | **Wrong**: the keys before it were empty |
| A null element of `MGET` is an absent key | `mgetCommand` | Wrong for a key of another type. Kept, since absence is the useful evidence |
| The keys of the other commands | The key specifications | Right. 55 more are now decoded, since an undecoded one withdraws a component's `proven` edges; 31 of 7.0's remain undecoded |
| Live replay: only sets, hashes and times to live differ between equal servers | The tips `nondeterministic_output` and `nondeterministic_output_order` | **Wrong** for the scans, `DUMP`, `XADD` and the random reads, and for every result inside `EXEC` |

## Linux

Sources: the man pages of Debian's manpages 6.03, and the kernel source files named.

| Assumption | Source | Result |
|---|---|---|
| A read of 0 is the end of a stream, unless it asked for 0 bytes; a pipe ends when every write end is closed | recv(2), pipe(7) | Right |
| A failed write follows nothing | pipe(7) | **Wrong**: `EPIPE` follows the close of every read end. It now has edges, within a host |
| Each receive advances the offset by its result | recv(2), tcp(7) | Right for `MSG_TRUNC` on TCP. **Wrong** for `MSG_OOB`, which could attribute a read to a later send |
| A poll that reports a stream announces the next receive of its process | poll(2), and a call on Linux 7.3 | **Wrong** if another process or `splice` reads those bytes, and for the `POLLHUP` of a socket that is not yet connected. Each could make a cycle of recorded edges, which halts a replay |
| A `SOCK_SEQPACKET` socket is a byte stream | unix(7), af_unix.c | **Wrong** when a receive truncates. Messages are now counted |
| Writes of several processes to a pipe may interleave | pipe(7) | Right; those edges are inferred |
| A FIFO is one pipe per inode; `accept` takes the first pending connection | fifo(7), accept(2) | Right |
| The n-th delivery of a signal follows the n-th kill | signal(7), `legacy_queue` | True, but after a merge the real cause had no edge. The latest kill now gets a `likely` one |
| A PID of 0 or less may reach any process; signal 0 is not sent; `si_pid` names the sender | kill(2), sigaction(2) | Right |
| A signal always shows in a handler or `sigtimedwait` | signalfd(2), signal(7) | **Wrong** for `signalfd` and for a fatal signal |
| `flock` belongs to the description, and ends with its last close | flock(2), `flock_lock_inode` | Right, but the close of a shared lock had no edge |
| A record lock ends with the description that set it | fcntl(2), `locks_remove_posix` | **Wrong**: with any descriptor of the file |
| A length of 0 locks to the end of the file, so two such locks overlap; a conflict is `EAGAIN` | fcntl(2), `flock64_to_posix_lock` | Right; the page also allows `EACCES` |
| `flock` and record locks conflict | flock(2) | Wrong on a local file system. Kept and documented: it only adds edges that are true in time |
| A terminal passes printable bytes unchanged; the master sees the close of the last slave | `do_output_char`, `n_tty_receive_char_special`, `pty_close` | Right, except with `OLCUC` or after an erase, where the match falls back to time |
| A read of an `eventfd` takes the whole counter, or 1 | eventfd(2) | Right |
| `semop` adds, waits for an amount or waits for zero, and `SEM_UNDO` is kept per process | semop(2), `perform_atomic_semop` | Right |

Rereading the code also found that the edge header had four bits for 17 kinds of evidence. The last one read back as "downgraded because of a gap".
