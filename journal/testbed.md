# How to test a replay from outside

## Problem

Two obvious tests prove little. A script with constant output "replays identically" even if nothing is replayed. And stand-ins return
recorded replies in any order, so "the bug came back" holds with no inferred edge at all.

## Decisions

- **Every corpus script must vary.** `TestNative` fails a script that prints the same output in every native run. Before any recording was
  made, the 58 scripts ran 30 times each natively, all with the expected exit status, so a later failure belongs to the product.
- **Order has its own references.** The stub servers log the true order of effects, and a checker that shares no code with the product
  compares traces with the listed edges. In three runs of four scripts that race on two keys there were 209 to 215 `proven` and 150 to 160
  `likely` edges, and none contradicted the log. The 56 to 71 `guess` edges are not checked.
- **Isolation tests have a positive control.** Each side effect must first be observed while recording. A sentinel message, not a sleep,
  shows that nothing reached a socket during the replay.
- **The benchmark's CPU work counts iterations.** A loop that waits for the clock would cost nothing in virtual time, or would fill the
  recording with clock reads.
- **One lock orders the store's effects**, so the true order is total. With `redis-benchmark -t get`, two alternating runs at a load
  average of 100:

  | Requests/s | Testbed store | redis-server |
  |---|---|---|
  | 1 client | 19,000 and 23,000 | 28,000 and 26,000 |
  | 16 clients | 61,000 and 53,000 | 42,000 and 44,000 |
  | 16 clients, pipelines of 32 | 295,000 and 319,000 | 887,000 and 997,000 |

  The load does not pipeline, so the lock stayed, and `-kvstores` adds stores for larger loads.

## What went wrong

- The first stub drew each fault twice, before and after the effect, at half the rate. A "silent" device with rate 1 then answered one
  request in four, and a script that expects a timeout got a reply in 2 of 10 native runs. The stub now draws once and then picks the side.
- At a load average above 100, 1 of 116 recordings was refused, because no quorum confirmed its registration within the default 200 ms.
  That is permitted behavior, but it made the corpus measure the machine. Test clusters now wait one minute, so these tests do not
  measure the refusal rate.
- The demo first listed only the requests at the ends of inferred edges. One allocator's GET was missing, since program order implies its
  edge, and the lost update was not visible. It now lists every request on the key.
- sshd as an ordinary user failed with `chown(/dev/pts/2, ...)` on a machine whose `/dev/pts` lacks `gid=5`. This remains a limit.
