# A child's gap, caveats and asynchronous I/O

One `shmat` in a Perl child, or one overflow in a pipeline, halted the replay of the whole script: the parent's `wait` has a gate on the child's last access.
What the parent computes depends only on its own log, so only that gate stood in the way.

## Answering for the child

| Option | Result |
|---|---|
| Leave a child with a gap out of the selection | Not built. Its output would be absent, a `vfork` needs it up to its exec, and a gap that replay passes would cost a child that mostly replays |
| Open all gates on the child when it halts | Not built. The parent could then overtake what the child had waited for, and workers, epochs and the time order would each need the rule |
| Walk the child's remaining events through the gates, without a process | Kept. Counters, output, snapshots, workers and the debugger see an ordinary process |

Three details needed care.

- Accesses in an overflow have no events, but a fork among them starts a child, and gates can name the first and the last. The walk enters exactly those.
- A child that diverges after a passed gap has up to 1,024 events queued. They stay queued, and are accepted without a comparison, so nothing is read twice.
- A child of `vfork` that diverges may have written to its parent's memory, so that still halts. One that only reaches a gap gives its parent a gap to blame.

`--source` and `--live` still halt: an answered child might have read the edit, or would send requests that nobody has compared.

The exit status of `partial` is 0, as it is for a script with a child that was never recorded, such as `sudo`. The status, the last line and `NAME.partial` say otherwise, and `--strict` gives 3.

## Asynchronous I/O

`io_uring_setup` and `io_setup` failed with `ENOSYS`, so `fio --ioengine=libaio` failed only when recorded. Passing them all to the kernel would give every Node.js process a gap,
since libuv 1.45 and later set up a ring for each event loop. `UV_USE_IO_URING=0` was not used: as we recall libuv's source, later versions keep their ring for `epoll_ctl` despite it.
So a ring of libuv's two sizes is still refused directly after `epoll_create1`. Any other program that only probes, and would fall back, now has a gap.

Recording the I/O itself needs the kernel's later reads and writes through memory that the program polls without a call. That was not built.

## Caveats

Every SQLite database in WAL mode showed a gap, although it replays. A caveat is recognized by the stored text of its gap, so that older recordings have them too; only their saved summaries in `ls` lack the count.
Retention and the search for related runs still treat a caveat as a gap, since shared memory is a channel that they cannot see.
