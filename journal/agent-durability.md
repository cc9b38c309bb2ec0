# Where an unsaved event lives

## Problem

A killed agent must lose nothing, a lost or old spool must not corrupt a run, and a run of an hour cannot stay in tmpfs while
the stores are down.

## Decisions

**The ring is the write-ahead log.** Chunks are freed only when their events are saved or spooled. The alternative, spooling every
segment before sending it, costs each host a sync per flush and puts its disk on the path to "saved". It was not built.

**The read position is kept in the ring.** A chunk header already locates its first record, so a restart could resend from there.
That fails in one case: a process overflows with a record that spans chunks, those are freed, and the only chunk left has no record
start, so the extent of the gap is unknown. A 16-byte checkpoint in the oldest chunk covers that, and also means that a clean restart
repeats nothing. `TestEveryEventIsReadOnceOrInExactGap` interleaves writes, reads, releases, restarts and trims; 3,000 schedules pass.

**An abandoned record gets its gap early.** A record larger than the ring fills every chunk and is abandoned. Its gap is normally
known only from the next chunk, which the process can never get. So the reader emits a gap of one event as soon as the open chunk
counts a drop, and that releases the chunks.

**Streams are never resumed.** Resuming needs the hash chain's position on disk, and then a lost spool file blocks everything after it,
and an old one conflicts with the stores. Spool files instead hold unsequenced segments with their registrations, and a new agent sends
them in a new stream. The cost is duplicates, which sealing has to remove anyway.

**A spool file names a witness.** A new stream has no tombstone, so an old spool revived part of a removed run. A file now names a saved stream, and
the next agent discards it if that stream has a tombstone. The obvious witness, the event stream, is wrong: after `rm`, a new script of the same run name
can be admitted and spooled before the event stream learns of its tombstone, and its events would be discarded. The admission stream has been written,
and so replaced, before any such script starts. An empty append reveals a tombstone, so the agent still needs no permission to read.

**A lost blob is marked in the event.** A mapped file that was overwritten between hashing and upload left a reference to nothing and no gap. Listing
lost hashes in a segment header would have needed a format change, and gives no event index. Blobs are saved before their segments, so the stream
instead decodes each affected segment, removes the reference, and encodes it again. Readers needed no change.

**A child's start time is in the checkpoint.** Only a script's root had a time with which to detect a reused PID, because a child's start event may
have been released by the previous agent.

**Three streams per run, not one.** A stream is ordered, so a registration would wait behind the first upload of an interpreter or behind
a spooled backlog, and the script would be refused. Registrations and refusals therefore have their own. The first version resent an earlier
agent's spool in the event stream. On review, that stream's heartbeats made a script that a reboot had ended look `still_running`, so the
resend got its own too.

**A refusal is always a file that the client writes** ([durably](agent-refusals.md)). The agent could record its own refusals, but not those made while it is down or
frozen, nor the race in which it admits a script just as the client gives up. One mechanism covers all of them, and a refusal overrides a
registration with the same ID.

## Bugs that tests and use found

- A flush returned before the end of a child that was already a zombie when the agent first saw it: its pidfd was open, but not yet polled.
- A run that was removed and recorded again within two seconds had no clock sample, and all its times were in 1970. The sampling
  timer belonged to the run's name and outlived the data.
- A refusal file was deleted once it was spooled. Unlike lost events, which leave a hole between indexes, a lost refusal leaves no trace, so a lost
  spool hid the gap. The file now stays until the refusal is saved.
- If all three stores lost a stream, its writer retried forever and the rest of the run was never saved. Three caught-up stores that lack the saved
  prefix now end the writer, and the agent starts a new stream.

## Faults that a review and stress tests found

| Fault | Found by | Fix |
|---|---|---|
| If one store confirmed an unsaved tail and then all three lost the stream, the writer never asked that store again, and waited for ever | Three copies of the tests on three cores; two failed | A report of a lost prefix makes the writer probe the stores that are ahead |
| A refusal that was saved while it was being spooled left its spool file until the next start | The fault check: `spool_bytes` stayed at 4096 | A stream that stops waits for its write |
| Three probes of a store shared one second. At a load average of 1,100 the agent never became ready, and a round trip of 334 ms would have done the same | CI | Each round trip has its own timeout, which follows `admission_timeout` and does not count the agent's own starvation |
| A directory stayed locked after the agent had closed it | CI: a child of the test, between fork and exec, shared the lock | An explicit unlock, and 5 s of retries for an agent that is still dying |
| A flush skipped the refusals beyond the first 1,024 | Reading | It scans until none is left |
| While `Trim` held a word of chunks, the shim claimed one above it, where the shortened scan no longer looked | Reading | The scan never gets shorter |
| An agent that was killed in `Trim` left up to 64 chunks claimed | Reading | The header page says which, and the next agent frees them |
| 200 runs of random bytes held 313 MB of live heap | The overload below | Open batches count, a visit stops at the run's bound, and runs share half of the memory equally |

One failure was not the agent's. Four scenarios of the fault check overflowed a script's ring at about access 520,000, which is exactly a full ring, and the first guess was a stuck drain.
Beside 30 busy loops on two cores the agent kept reading, but got 1.1% of a core, since the check ran it without the priority of its systemd unit.

**Overload with incompressible data.** Scripts read 1.3 GB of random bytes in about 3 s, each in its own run, and the three stores shared one core. All directories were on tmpfs. One run each:

| Runs | Peak memory before, after | Live heap before, after | Agent's CPU seconds before, after |
|---|---|---|---|
| 20 | 231, 209 MB | 233, 149 MB | 32, 15 |
| 200 | 337, 208 MB | 313, 179 MB | 43, 18 |

Peak memory is sampled each second, and the live heap at each collection. Spool files are now also written without a copy; the changes were not measured apart. The CPU time fell presumably
because the collector no longer ran continuously at its limit. What a stream has in flight, up to one spool file, is still outside the bound. A host-wide bound on that would let one group's outage block the others.

## Sources

| Assumption | Source | Result |
|---|---|---|
| Writes to an allocated range cannot fail for lack of space | fallocate(2), man-pages 6.03 | Holds |
| `MADV_POPULATE_WRITE` returns an error where a store would raise `SIGBUS` | madvise(2) | Holds, from Linux 5.14, which is the documented minimum. It may leave some pages allocated |
| `MADV_REMOVE` frees the pages of a shared tmpfs mapping, which then read as zeros | madvise(2) | Holds |
| An access beyond the end of a truncated ring raises `SIGBUS` | mmap(2) | Holds |
| `SO_PEERCRED` gives the credentials at the time of `connect` | unix(7) | Holds |
| A pidfd becomes readable when its process ends, and `ESRCH` says that it is gone | pidfd_open(2) | Holds |
| A synced file's directory entry needs its own sync | fsync(2) | The spool did that for its files, but not for its own directory. It does now |
| Closing a descriptor releases its `flock` | flock(2) | **Wrong** while a forked child has a copy |
| Frame and block headers, literal headers, length codes, accuracy limits, default distributions and the order of the bitstream in `zstdframe` | `doc/zstd_compression_format.md` of facebook/zstd, from the frame header to the default distributions | All agree, including the rule that a described table has two symbols. Repeat offsets and table descriptions were not compared; the test with the `zstd` command covers them |
