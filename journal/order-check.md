# An independent check of inferred order

## Problem

The rules had been scored on workloads that their author wrote: keyed reads and writes of one table. They found 99.9% of the orderings there, and 0 to 60%
on `IN` lists, joins and query strings, with some `proven` edges reversed. The check in `testbed/ordercheck` was written without reading the rules or
decoders, from the user documentation and the command line alone. [docs/internals/order-check.md](../docs/internals/order-check.md) describes it.

## Getting the truth

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Version columns or revisions in the replies | The product would see them, and applications do not have them |
| Logical decoding or the binary log | They give the order of commits, but not which commits a query saw |
| Row-level security policies that log each snapshot | Exact and fully concurrent, but PostgreSQL only, and log lines must then be matched with sends by counting |
| Redis `MONITOR` | It omits the commands of an aborted transaction, and says nothing of whether a conditional write applied |
| A proxy that runs one SQL statement at a time | It deadlocks when a statement waits for a lock, unless it polls the server's lock tables |
| **A proxy in which only commits are exclusive** | Chosen. Statements overlap and wait for locks as usual, and one model serves all five services |

A statement that may block gives up its shared hold after 1 ms. From then on its reads have an interval, and commits inside it are unknown, except on the rows that
it changed, whose locks it holds. That leaves up to about 1% of the conflicting pairs unknown. The price of the proxy is that it changes timing: requests queue in it, and
pipelines interleave command by command. A saturated figure here is therefore not comparable with one taken without a proxy.

`dump` has no descriptor or local port, so a connection is identified by the hash of all bytes sent on it. HTTP requests carry a random request ID, which keeps
curl's one-request connections distinct. The scripts log the rows that each statement selects, which spares the check an SQL parser, and so a fault in common with the product.

## Faults of the check itself

| Wrong guess | How it showed | Fix |
|---|---|---|
| A path is enough for "found" | With every edge reversed, 99.8 to 100% was found: the cycles connected everything | There must be no path back. Reversed edges now find under 1% |
| Each listed edge counts | 0.1.0 lists one per row and column, 20 per request. One bad guess counted dozens of times | Count pairs of requests |
| An edge between two pipelines orders all of their commands | It credited 98.2% of write-write orderings | Use the edge's key: 95.4% |
| Every delete in etcd is a write | One `proven` edge in 3,773 was called wrong | The proxy lists the keys first. Deleting an absent key is a read |
| The last write of an actor is unique | Two scorings of one recording differed by 4 in 2,249 orderings, by map order among the rows of one commit | Merge the rows of a request |
| Every HTTP/2 send belongs to a request | 67 edges between settings frames were called wrong | Only sends with `HEADERS` or `DATA` do |
| A stale read must precede the write that it missed | Those orderings form cycles with program order, and held the cache's read-write share at 47% | They have their own column |

The HTTP/2 fix is hard on 0.1.0, whose opaque edges name the send of the connection preface. With those sends counted it found 96 to 98%.

The truth is tested in three ways. In the baseline below it explains all 46,888 values and row versions that were compared with it. With `-reverse`, all 5,024 edges on etcd and all 4,287
`proven` and `likely` ones on plain Redis are wrong. With only keyed reads and writes (`-kinds`), 0.1.0 finds 100% at idle and its live replay reproduces, so the check does not fail everything.

## Baseline: 0.1.0 (ca6a366)

`ordercheck -binary OLD -live -jobs 4`: one recording each of 6 scripts and 400 operations, on a busy 32-core machine, in 110 s. Edges are wrong/all. Shares are
in percent, of write-read, write-write and read-write orderings. Unknown gives the edges by grade, then the pairs.

| Workload | Load | `proven` | `likely` | `guess` | Found | Without guesses | Unknown | Live |
|---|---|---|---|---|---|---|---|---|
| etcd-gateway | idle | 0/6050 | 0/0 | 0/0 | 99.70, 100.00, 99.39 | 99.7, 100.0, 99.4 | 0,0,0; 0 | diverged |
| etcd-gateway | saturated | 0/6439 | 0/0 | 0/0 | 99.84, 100.00, 99.30 | 99.8, 100.0, 99.3 | 0,0,0; 0 | diverged |
| etcd-grpc | idle | 0/6123 | 0/0 | 0/0 | 99.64, 100.00, 99.47 | 99.6, 100.0, 99.5 | 0,0,0; 0 | refused |
| etcd-grpc | saturated | 0/6364 | 0/0 | 0/0 | 99.79, 100.00, 99.40 | 99.8, 100.0, 99.4 | 0,0,0; 0 | refused |
| etcd-unrecorded | idle | 0/4956 | 0/0 | 0/0 | 99.79, 100.00, 99.51 | 99.8, 100.0, 99.5 | 0,0,0; 0 | - |
| etcd-unrecorded | saturated | 0/4919 | 0/0 | 0/0 | 99.55, 100.00, 99.26 | 99.5, 100.0, 99.3 | 0,0,0; 0 | - |
| mariadb-autocommit | idle | 0/0 | 0/3750 | 15/1125 | 100.00, 100.00, 99.33 | 99.7, 98.2, 98.5 | 0,4,769; 1 | diverged |
| mariadb-autocommit | saturated | 0/0 | 0/7944 | 57/2772 | 100.00, 98.94, 92.73 | 97.9, 85.7, 87.8 | 0,11,2165; 16 | diverged |
| mariadb-read-committed | idle | 0/0 | 0/4425 | 45/1747 | 100.00, 95.81, 99.95 | 99.7, 95.5, 99.4 | 0,2,908; 10 | diverged |
| mariadb-read-committed | saturated | 0/0 | 0/13815 | 634/4083 | 99.91, 93.25, 98.27 | 97.4, 91.0, 95.8 | 0,9,1695; 24 | diverged |
| mariadb-repeatable-read | idle | 0/0 | 8/4395 | 34/1786 | 100.00, 96.08, 100.00 | 99.9, 95.8, 99.8 | 0,638,1004; 62 | diverged |
| mariadb-repeatable-read | saturated | 0/0 | 3/13523 | 617/4077 | 100.00, 93.87, 98.06 | 97.5, 91.3, 95.7 | 0,1526,1801; 48 | diverged |
| postgres-autocommit | idle | 0/11 | 0/3909 | 5/78 | 85.76, 77.07, 81.83 | 85.5, 76.3, 81.1 | 0,0,36; 0 | diverged |
| postgres-autocommit | saturated | 0/13 | 0/3517 | 29/664 | 84.04, 76.07, 80.87 | 78.2, 65.9, 72.9 | 0,0,328; 8 | diverged |
| postgres-orm | idle | 0/190 | 0/3573 | 4/40 | 72.32, 71.93, 69.40 | 72.0, 71.6, 69.1 | 0,0,0; 0 | diverged |
| postgres-orm | saturated | 0/214 | 0/3648 | 17/151 | 71.63, 74.26, 65.95 | 70.1, 73.3, 63.9 | 0,0,3; 4 | diverged |
| postgres-read-committed | idle | 0/9 | 0/3927 | 5/52 | 87.31, 79.95, 85.62 | 86.9, 79.8, 85.0 | 0,7,15; 17 | diverged |
| postgres-read-committed | saturated | 0/22 | 0/3730 | 44/238 | 85.00, 77.43, 83.05 | 82.9, 75.4, 80.4 | 0,11,13; 23 | diverged |
| postgres-repeatable-read | idle | 0/11 | 9/2834 | 15/764 | 87.26, 88.03, 87.72 | 80.0, 85.0, 86.6 | 0,55,38; 16 | diverged |
| postgres-repeatable-read | saturated | 0/15 | 2/2755 | 40/1013 | 84.08, 85.87, 86.04 | 74.9, 80.3, 82.4 | 0,23,38; 20 | diverged |
| postgres-serializable | idle | 0/44 | 3/2794 | 14/698 | 87.86, 89.65, 88.52 | 79.3, 87.0, 87.9 | 0,34,33; 11 | diverged |
| postgres-serializable | saturated | 0/44 | 0/2839 | 22/817 | 88.13, 88.94, 90.69 | 79.1, 85.8, 87.8 | 0,22,23; 11 | diverged |
| postgres-threads | idle | 0/5 | 0/4730 | 5/92 | 84.74, 77.21, 83.10 | 84.3, 76.2, 82.3 | 0,0,36; 2 | diverged |
| postgres-threads | saturated | 0/13 | 0/4027 | 53/906 | 83.38, 73.55, 78.16 | 76.7, 61.0, 71.3 | 0,0,501; 34 | diverged |
| postgres-unrecorded | idle | 0/11 | 0/3075 | 2/65 | 84.69, 79.22, 84.36 | 84.2, 77.3, 83.0 | 0,0,25; 1 | - |
| postgres-unrecorded | saturated | 0/12 | 0/2627 | 32/569 | 84.52, 76.71, 81.40 | 77.7, 63.7, 73.4 | 0,0,267; 10 | - |
| redis-device | idle | 0/291 | 0/2759 | 19/341 | 96.32, 98.38, 92.36 | 91.9, 97.8, 91.9 | 0,0,0; 0 | diverged |
| redis-device | saturated | 0/257 | 0/3239 | 177/820 | 95.62, 98.62, 93.18 | 89.1, 93.5, 90.8 | 0,0,0; 0 | diverged |
| redis-lua | idle | 0/18 | 0/4728 | 6/20 | 94.16, 93.64, 95.00 | 93.9, 93.4, 94.6 | 0,0,0; 0 | diverged |
| redis-lua | saturated | 0/33 | 1/4765 | 54/250 | 94.94, 93.86, 94.72 | 93.0, 88.2, 91.0 | 0,0,0; 0 | diverged |
| redis-pipelines | idle | 0/2396 | 0/8644 | 10/91 | 99.92, 99.65, 99.72 | 99.8, 98.4, 98.8 | 0,0,0; 0 | reproduced |
| redis-pipelines | saturated | 0/2243 | 0/8603 | 164/974 | 98.65, 94.54, 96.22 | 96.9, 85.9, 89.1 | 0,0,0; 0 | diverged |
| redis-plain | idle | 0/619 | 0/5149 | 2/9 | 99.94, 100.00, 100.00 | 99.9, 99.8, 99.9 | 0,0,0; 0 | diverged |
| redis-plain | saturated | 0/619 | 0/5099 | 30/143 | 99.88, 99.55, 99.94 | 98.2, 95.9, 98.2 | 0,0,0; 0 | diverged |
| redis-replica | idle | 0/413 | 0/3033 | 2/280 | 95.13, 100.00, 88.38 | 88.8, 99.8, 87.3 | 0,0,1; 0 | - |
| redis-replica | saturated | 0/379 | 0/3028 | 25/334 | 95.09, 99.83, 89.59 | 88.2, 96.7, 86.3 | 0,0,9; 0 | - |
| redis-threads | idle | 0/764 | 0/6388 | 2/16 | 99.96, 99.82, 99.87 | 99.8, 99.5, 99.7 | 0,0,0; 0 | diverged |
| redis-threads | saturated | 0/766 | 0/6463 | 52/242 | 98.45, 98.20, 98.97 | 97.3, 94.5, 96.9 | 0,0,0; 0 | diverged |
| redis-two-addresses | idle | 0/143 | 0/3096 | 4/387 | 85.81, 75.82, 75.89 | 39.4, 40.3, 39.1 | 0,0,0; 0 | diverged |
| redis-two-addresses | saturated | 0/153 | 1/3001 | 40/466 | 86.09, 75.91, 76.16 | 39.8, 37.0, 39.6 | 0,0,0; 0 | diverged |
| redis-unrecorded | idle | 0/289 | 0/4001 | 1/10 | 100.00, 100.00, 99.92 | 99.9, 100.0, 99.6 | 0,0,0; 0 | - |
| redis-unrecorded | saturated | 0/283 | 1/3979 | 21/142 | 99.40, 99.42, 99.10 | 98.7, 95.3, 95.8 | 0,0,0; 0 | - |
| rest-cache | idle | 4/149 | 163/1639 | 0/12 | 83.45, 84.19, 76.74 | 82.8, 83.6, 76.2 | 0,0,0; 0 | - |
| rest-cache | saturated | 29/82 | 83/1360 | 4/51 | 82.22, 80.87, 79.26 | 79.9, 75.5, 75.4 | 0,0,0; 0 | - |
| rest-curl-http2 | idle | 0/0 | 0/15 | 0/2 | 4.83, 5.19, 4.03 | 3.3, 2.7, 2.6 | 0,15,2; 0 | diverged |
| rest-curl-http2 | saturated | 0/0 | 0/44 | 0/6 | 11.15, 10.46, 13.38 | 8.3, 7.8, 10.9 | 0,44,6; 0 | diverged |
| rest-direct | idle | 0/192 | 0/1970 | 1/7 | 74.71, 83.17, 73.96 | 74.6, 82.9, 73.7 | 0,0,0; 0 | diverged |
| rest-direct | saturated | 0/172 | 0/2025 | 5/43 | 75.18, 84.38, 74.14 | 73.4, 81.5, 71.8 | 0,0,0; 0 | diverged |
| rest-unrecorded | idle | 0/97 | 0/1572 | 2/4 | 77.92, 84.04, 72.73 | 77.7, 83.7, 72.6 | 0,0,0; 0 | - |
| rest-unrecorded | saturated | 0/127 | 1/1497 | 2/26 | 77.76, 84.23, 77.09 | 76.6, 82.6, 76.1 | 0,0,0; 0 | - |

One live replay in 38 reproduced. An earlier run of the same command had none. MariaDB and HTTP/2 are opaque in 0.1.0, so their live replays compare random handshake bytes and
frame boundaries. Decoding lost to timing again: opaque MariaDB is ordered better than decoded PostgreSQL on the same statements. Of stale read-write orderings, at most 0.2% were found.

Short recordings flatter 0.1.0, probably because it orders only the first 64 operations on a whole namespace. With `-operations 8000`, etcd's write-write share fell from 100% to 96.5%.

## Scale

`-workloads etcd-grpc -loads saturated -operations 8000 -recordings 8 -jobs 4` scored 988,270 `proven` edges, none wrong, from 497,574 requests in 204 s and 24 minutes of CPU,
servers and recorded scripts included. One such recording has 107,000 requests on PostgreSQL and 176,000 on Redis with pipelines; the two took 70 s beside one of etcd. How many a million `proven` edges
need depends on the rules: 0.1.0 proved 21 and 27,449 edges in them.
