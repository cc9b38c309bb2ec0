# Spilling the ring to disk

After [large files](large-files.md), a `cp` or a download still overflowed the ring of 128 MiB. Saving new bytes costs the agent 14 to 29 ms of CPU for each MiB, with a flat profile,
so one core cannot follow 1 Gbit/s, and a copy is ten times as fast. The agent therefore has to move a backlog out of the ring without looking at it.

The figures are from three shared cores that also ran the stores and the servers.

## The roofline

| Writing to the spool's disk | Rate |
|---|---|
| Through the page cache, 4 MiB at a time, into pages that the virtual machine has not used yet | 0.3 GB/s. Clearing pages was 55% of the agent's time |
| The same, into pages that it has used | 2.3 GB/s, or 1.1 GB/s with writes of 32 KiB |
| With `O_DIRECT` | 1.0 GB/s, and 2.1 GB/s for reading |

## The options

| Option | Result |
|---|---|
| A ring that grows | Not built. It takes memory from the host without a useful bound |
| The shim writes large payloads to a file | Not built. A hung disk would delay the script |
| The spool, without `fsync` | Not built. Its records are encoded and hashed, which is the cost to avoid |
| **Page out whole chunks, and punch them out of the ring** | Chosen. A chunk is a multiple of a page, so `O_DIRECT` copies nothing. Its header stays on tmpfs, so the drain loop never waits for the disk, and a lost file is an exact gap |

The shim does not know of spilling, so the bound on its delay is unchanged.

## What each change gained

Each row includes those above it. The figures are gaps in one run, with a file of 400 MiB.

| Change | HTTPS download | `cp` | `md5sum`, then `scp` |
|---|---|---|---|
| Spill through the page cache | 0 | 41, 32 | Not run |
| The shim omits a write that repeats an omitted read | Not run | 0, also for `dd` | 22, 86 |
| Three spills with `O_DIRECT`, and two more through the cache once the ring is half full | Not run | Not run | 0 |

That `cp` took 0.81 s, against 0.32 s natively.

With 1 GiB, `cp`, the download and an HTTP upload had no gap, but `scp` had 78 and HTTPS 17. Spilling had worked too well: the ring never filled during the checksum, so the shim omitted nothing,
and the checksum's reads used up the quota that the ciphertext needed. The agent now has the shim omit the reads of a file once a part of the room for spills is used.

| That part | `md5sum` of 1 GiB, then a transfer at 1 Gbit/s, with two stores up |
|---|---|
| A quarter | HTTPS had no gap in 1 run. `scp` had 15 gaps in 1 of 3 |
| **A tenth.** Kept | `scp` dropped no access in 3 of 3 runs. HTTP had no gap in 1, and replayed in 13 s |

There is no margin for `scp`: its backlog reached the limit of 2.6 GiB in the last second of each run, and the ring took the rest.
To save disk space, the encrypted transfers were replayed with an image that repeats after 256 MiB, once each: `scp` in 46 s and HTTPS in 38 s. With the replay's cache they still took 11 GB and 5.9 GB.

## A file that changes

`md5sum` of 150 MiB and a truncation had no gap in 2 of 2 runs. `cat` to `/dev/null` is faster than the disk, and with the same truncation lost reads in 1 of 2.
So `changed-large-file-loses-reads` remains for such readers, and for a paused agent.

Keeping the payloads beyond 95% of the ring if the rest of the file fits in 99% failed the tests of large files, and was not kept.
Beyond the ring's size, the bytes could go only to more memory or to a disk that the script waits for, and both are bounded on purpose.
A lease on the file would delay its writer, and a reflink needs a running agent and XFS or Btrfs. Neither was built.
