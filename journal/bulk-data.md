# Bulk data: pacing, and storing a pipe once

A pipeline, a copy or a download fills the ring of 128 MiB in under a second, and the agent saves 100 to 250 MB/s. With 512 MiB, `cp` had 3 gaps,
`seq | cksum` 168, HTTPS 70 and `scp` 88. [Large files](large-files.md) had rejected a longer stall, because the bound on delay is a promise.

All figures are over loopback, on four cores that also ran the servers and three stores. [Recording cost](../docs/recording-cost.md#bulk-data) has those for 1 GiB.

## Each change by itself

256 MiB of random bytes, in three alternating runs. The pipeline is `head -c 256M /dev/urandom | cksum`, which has each byte in three events. Natively it takes 1.0 s, and `curl -o` over HTTPS 0.5 s.

| Build | Pipeline: gaps; seconds; MiB of events | HTTPS: gaps; seconds; MiB of events |
|---|---|---|
| Before | 108 to 115; 1.6 to 1.8; 320 to 360 | 38 to 44; 1.1 to 1.3; 208 to 243 |
| Pacing | 0; 2.9; 626 | 0; 3.1 to 3.3; 697 |
| Also repeats, and visits in step | 0; 1.7 to 2.0; 278 | 0; 2.7, 2.9 and 7.4; 516 |

The cause of the 7.4 s is unknown. The agent's CPU time in that run was 5.0 s, against 4.3 and 4.4 s.

## Pacing

| Option | Result |
|---|---|
| The agent grants a deadline as it frees chunks | Rejected on paper. It must grant one before the first chunk is freed, and cannot see a full tmpfs or a smaller mapping, so it would renew that for ever |
| Credit for each process | Rejected on paper. A new child would have none while the ring is full |
| Credit for the script, earned by each chunk with at most 64 events | Kept. The bound holds whatever the agent does, and small requests are never paced |

A paced process stops at 94% of the ring. Otherwise its shell would find no chunk, and lose the events that matter most.
At first the last 6% earned credit too, so a paused agent cost 2.8 s instead of 2 s. They now earn none.
Payloads under about 1 KiB, as with `dd bs=512`, are not bulk data and can still overflow.

## Storing a pipe once

| Option | Result |
|---|---|
| Blocks by hash, as for files | Rejected from the profile. Blobs are not compressed, so `seq` would grow from 0.2 to 1.0 bytes per byte, and each is hashed seven times, which is 37% of the agent's time for `cp` |
| Long matches within a segment | Kept. The format is unchanged, so `dump`, `grep` and earlier readers need nothing |

The first version stored 1.5 bytes per byte. We suspected the agent's limit on memory, which lets only one end of the pipe into a batch, and lifting that gained nothing.
The cause was that the search began at a buffer's header and ended 5 bytes before the first anchor. Visits in step and the search were not measured apart.
A pack has one process in each segment, so it still holds both ends.

## New libraries and removed files

Each process that maps a library younger than a few seconds copies it into the ring, since it may be temporary. Pacing removed that gap, and the agent now stores such a copy by its hash.
A mapped file of over half of the ring was not copied before its removal. The shim now sends its handle. The removal changes its change time, so the recording says that it may have been modified, and replay passes that gap.
One that is overwritten in place before it is saved is still lost.

## What was not built

- **TLS once.** HTTPS stores 1.86 times the bytes of HTTP for random content, against a target of 1.5. For text the ratio is far higher, since only the plaintext compresses.
  Dropping the plaintext would gain nothing here: `curl` writes the same bytes to its file, and those are already stored once. The ciphertext has to go, and a replayed script reads it.
  So a reader would have to encrypt again, with each record's key, nonce and boundaries, and the agent would have to prove that this gives the same bytes before it drops them.
  That is a new stored format which earlier releases cannot read, and it was not attempted.
- **A checksum for computed output,** such as that of `zstd`. `dump` and `grep` would then need a replay. Such output is paced and stored.
- **The speed of memory.** The agent takes 10 to 15 s of CPU time per GiB. For HTTPS, before the search for repeats, 37% was TLS to three stores, 16% compression, 10% hashing and 15% the drain loop, and copies were 22% across all of these.
  Sending one copy that the stores pass on would remove a quarter. For blobs, hashing once for all three stores would remove a fifth.
