# What a store spends on a start and on a segment

Figures are from three cores of a busy shared machine, with all three stores on one ext4 disk. They are CPU time and writes, so loopback does not hide a round trip in them.

## Checking a run's code

Each seal asks the stores whether the run's blobs still exist, so that lost code becomes a gap. A store looked each one up in its index, which opens a file and decompresses
a block. A start that imports 400 modules names the same 400 blobs as the last one, and several steps of maintenance ask.

| Option | Result |
|---|---|
| Trust a check for 10 s on the client | 51 to 20 ms in a trial. A loss within those seconds is sealed as complete |
| Remember sets by one hash only | A run with one payload of its own has a new set, and pays for all 400 again. Each expiry removes a blob, which would have to discard all sets |
| **The store remembers found blobs, and sets of those by one hash** | Chosen |

The memory is on the store because only it sees every loss. Expiry and `rm` end in one function, which updates it. A replaced disk, a restore, a quarantine and discarded damage
each start a new incarnation, which starts without it. A store that has not caught up is ignored as before, and one of 0.4.0 is asked in the old way.

600 starts of a Python script, each a run, with the stores' CPU time until they were idle again:

| Each store, for each start | No module | 400 modules | Ratio |
|---|---|---|---|
| 0.4.0 | 9.6 ms | 60.4 ms | 6.3 |
| 0.4.0, again | 9.1 ms | 56.9 ms | 6.3 |
| With both | 5.6 ms | 13.0 ms | 2.3 |
| With both, on a later build | 6.3 ms | 15.6 ms | 2.5 |

The load of the machine differed between executions, so only the ratio compares. The two maps were not measured apart, and what remains was not profiled.

## Syncing the journal

For 1.1 MB/s of segments from 50 agents a store used 0.8 cores, synced 600 times a second and wrote 13 MB/s. The group commit only batched what arrived during a sync. With 1,250 segments
a second and a sync of under 1 ms, that is hardly more than one, and each sync rewrites a page and commits the file's size.

The least work is a read and a write of a socket for each segment, and two copies of its bytes on the disk: 2.2 MB/s.

Later segments of a stream now wait until 10 ms after the previous sync, while the journal covers 16 files. They have already waited up to 40 ms in the agent. A start waits for the first segment of a stream,
and a seal for several records in turn, so those are synced at once.

`storeload -store-cores 0 -hosts 50 -streams 1 -size 880 -duration 5s`, alternately, three times each:

| | Cores of a store | Syncs/s | Its writes, MB/s | Save p50, ms | p99, ms |
|---|---|---|---|---|---|
| Before | 0.40 | 920 to 1,070 | 6.3 to 7.0 | 1.7 to 2.0 | 7 to 31 |
| After | 0.25 | 155 | 3.5 to 3.6 | 7.7 | 14 to 16 |

The writes are those that the kernel charges to the process, without the file system's own journal. The targets of 0.2 cores and 3 times the segments are missed narrowly.
Half of what remains is system calls, mostly one read and one write of a socket for each segment. This load has no follower and no maintenance, so it explains only half of the 0.8 cores,
and none of the 7 to 10 MB/s that the real store received. The follower lists its run ten times a second, which is the next thing to measure.

## In a mixed run

With 3 hosts and 0.5 MB/s of segments, a store used 0.12 cores without its follower, and wrote 2.7 MB/s with three copies of the derived data. Two thirds of its samples were in system calls:
16% the runtime's sleeps, 15% syncs and 11% futexes. That load is too small to explain the 0.62 cores of the real hour, which remain unprofiled.
Derived objects of 0.5 to 4 MiB were written twice, to their file and to a bundle. They now keep their file, and [most have two copies](store-bytes.md). Neither gain in writes was measured.
