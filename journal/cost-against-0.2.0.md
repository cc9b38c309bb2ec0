# The cost of recording against release 0.2.0

Earlier figures for this release came from three cores of a busy machine. That flattered the threaded pollers, since the native side had only
those cores too: Java looked like 10 to 17% of native, and Node's workers like 27%. So both releases were timed alternately, three times each,
on an idle machine with 32 cores (`testbed/cmd/cost` and `host.sh store-loss-30`).

| Measure | e189544 | 28097865 |
|---|---|---|
| Added to a start, ms | 7.8, 6.9, 8.3 | 6.9, 6.9, 6.1 |
| Fork-heavy bash, % of native | 66, 65, 67 | 64, 63, 64 |
| Python poller | 112, 119, 119 | 124, 119, 117 |
| Java `HttpClient` | a gap in each run | 2, 4, 2 |
| Java `HttpURLConnection` | a gap in each run | 5, 7, 6 |
| Node workers | 8, 7, 9 | 7, 9, 9 |
| Node event loop | 70, 62, 73 | 75, 62, 74 |
| Node `randomBytes` | 90, 90, 99 | 67, 61, 58 |
| Added to a socket call, ns | 337, 192, 334 | 329, 196, 174 |
| Agent cores at 2 million accesses/s | 1.09, 1.08, 1.12 | 1.09, 1.19, 1.14 |
| Save p99, ms | 66, 65, 69 | 64, 74, 72 |
| Save p99 in the worst second, ms | 112, 80, 87 | 298, 97, 110 |

Java now records without a gap, and a start is about 1 ms faster. Bash lost two or three points, and `randomBytes` a third, which is the
price of recording AES keys. Node's workers did not gain: threads that take turns cannot approach a native run on eight cores.
