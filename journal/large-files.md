# Large files and transfers

`md5sum` of 200 MiB overflowed the ring of 128 MiB, and so did `scp` at 1 Gbit/s. A checksum reads 0.6 to 2 GB/s, and no agent saves that on three stores.
`scp` puts each byte in the ring four times: the read, both ends of the pipe to `ssh`, and the ciphertext.

The figures are from four shared cores that also ran the stores and the servers, with a token bucket of 1 Gbit/s on a veth link.

## Taking reads from the file

| Option | Result |
|---|---|
| A larger ring, or a longer stall | Rejected. Any size is exceeded, and the bound on delay is a promise |
| Always omit the payload | Rejected. A script that reads a file and then overwrites it replays today, and would get a gap |
| Omit it only while the ring is short of room | Kept; see [the thresholds](#when-to-omit) |
| Trust the file's times | Rejected. A store to a dirty mapped page changes neither; a test does that |
| A checksum of 64 bits for each omitted read | Kept. `md5sum` of 1 GiB took 2.1 s against 1.7 s natively |
| One blob for the file | Rejected. Readers hold a blob in memory, and an appended log would be saved again |
| One blob for each read | Rejected. Programs with other buffer sizes would share nothing |
| Aligned blocks of 1 MiB | Kept. Seven runs with different buffer sizes over 300 MiB took 1,015 MiB on three stores, against 931 MiB for the first |

Holding the events in the ring until their blocks are uploaded needed no change to the spool. But a Python script that checksums and then sends would have its sends stuck behind the upload.
So the spool names the blocks by location, and the events pass at the speed of hashing.

## Sending

The copies in pipes and TLS plaintext are found through the word at each KiB of the last 64 blocks. A process waits for the reader's earlier events, or `ssh` would be drained before the blocks of `scp` are known.

| Change | Result |
|---|---|
| References alone, with immediate spooling | `scp` of 250 MiB had no gap. HTTPS overflowed in 2 of 3 runs: the 48 concurrent uploads of blocks starved the drain loop |
| Pace those uploads while a script reads, and shrink the table of anchors to a quarter | No gap in 4 runs of 400 MiB and 3 of 1 GiB, with HTTPS, SCP and SFTP. The search had been 9% of the agent's time; the two were not measured apart |
| Hash four blocks ahead | `tar c \| md5sum` of 400 MiB went from 24 to 32 gaps to none, in 3 runs each |
| Flush a batch after 16 MiB of records | No gain. Not kept |
| Spool at once for any script above 50 MB/s | An HTTPS download at 1 Gbit/s had 62 to 83 gaps instead of 137 to 164, and at 90 MiB/s no clear difference. Not kept |

1 GiB was checksummed, sent over HTTP and replayed. With encryption, 1 GiB was recorded without a gap on two stores, and replay was checked at 400 MiB, for lack of disk space.

## When to omit

The first thresholds lost reads that 0.2.0 recorded: of ten scripts that read a part or all of a file of 150 MiB which then changed, all had a gap, and none with 0.2.0.
They included `tail` of a log before its truncation, and a query of a database before an update. The transfers are a checksum of 300 MiB that SCP or HTTPS follows at once.

| Rule | Of those ten, with a gap | Transfers with a gap |
|---|---|---|
| From 75%, or from 10% if the file is larger than that | 10 | 0 of 4 |
| From 95%, and then from 10% for that process and file | Not run | 4 of 4 |
| Also no `fsync` of blocks in the spool, with the location as the fallback | Not run | 2 of 2, and 0 of 2 without the checksum |
| Also no copies of blocks once the agent sees a full ring | 2 of the 9 that were run | 2 of 4 |
| The 10% holds for all processes of the script. Kept | 2 | 1 of 4 |

The two that remain put more than 120 MiB into the ring at once, which 0.2.0 survived by its last 5% and by stalling.
A send that starts while a checksum's payloads still fill the ring overflows under either rule: with the first at 90 MiB, and with the last at 140 MiB.

## What remains

- `cp` and `dd` of 400 MiB, at 0.6 to 0.9 GB/s, have 2 to 6 gaps. Their writes still pass through the ring.
- New bytes cost the agent about 10 ms of CPU for each MiB, far from the speed of memory. The profile is flat: TLS to three stores 25%, compression 15%, the spool 15%, the drain loop 12%, hashing 8%.
- Ciphertext is saved for each run, in its stream and again in its pack. A digest would suffice for replay, but the SSH decoder would lose every later command of a shared connection.

## Blocks from the reads

Taking every block from the file saved bytes that no script had read, opened files that the ring made needless, and released events whose blocks were not durable.
Blocks are now [made of the reads](bugs/export-subset-holds-unread-bytes.md) and [synced](bugs/nearly-full-spool-drops-file-blocks.md), which replaces the third and fourth rule above.
The payloads also stay up to 99% of the ring if the rest of the file fits. A file that exceeds the ring and is then overwritten has no other copy, unless the script waits.
