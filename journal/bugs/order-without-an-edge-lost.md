# A replay showed an effect before its cause if no edge described their channel

- **Found by:** independent tests of the core and of the clients, in 15 cases.
- **Symptom:** the replay said `reproduced`, and printed the effect first. The channels were a script started or a file copied through `ssh`; a file, request or signal of `sudo`;
  a file that nginx or a database served or wrote; `ss`, `/proc/net/tcp` and `/proc/locks`; a replaced program; a listing through a symbolic link; `EACCES`, `ENOSPC`, `ENXIO`, a reset backlog and a refused datagram; `sigpending` and a poll of inotify.
- **Cause:** a channel that the index does not model gave no order at all.
- **Fix:** replay keeps the order that the recorded times prove, wherever order can be observed. The index is unchanged, so `edges`, `why` and `history` do not show this order.
  - `output_sorter.go` buffers each script's output until the others have passed its time. Within the clock error the gates decide.
  - With `--trace` or `--until`, `time_order.go` holds each entry and exit until the earlier ones have taken effect. A process at a closed gate or a gap holds nothing.
  - For those flags on workers, `time_gates.go` simulates that replay and emits it as gates.
- **Rejected:** holding every access in every replay. It would serialize the scripts, and keep all concurrent ones in memory, also where nothing shows their order.
- **Failed attempt:** with `--run-ahead`, the parent of a `vfork` kept the time of its entry and so held its own child. It now advances to the time of the exit.
- **Cost:** with `--trace` or `--until` the scripts take turns, and all concurrent ones are alive at once. The recording of `make mixed-run WORKLOAD_FLAGS="--hosts 6 --duration 40 --rate 50"`
  has 709,144 accesses of 390 processes. These are single replays of it on 4 cores of a shared machine with a load average near 80:

  | Flags | Without the order | With it |
  |---|---|---|
  | None | 28.6 s | 24.6 s |
  | `--trace` | 20.9 s | 45.1 s |
  | `--trace --run-ahead` | 15.2 s | 15.4 s |

  At a load average above 200, `--trace` had not ended after 100 s, against 38 s.
- **Tests:** `TestReplayKeepsOrderThroughChannelsWithoutEdges` and `TestGapDoesNotStopScriptsThatOnlyFollowItInTime` in `test/workers`; `TestReplayFromCheckpointsKeepsOrderWithoutEdges` there too; `TestSorter...` in `internal/replay`.
