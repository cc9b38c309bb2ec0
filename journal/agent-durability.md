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

**A refusal is always a file that the client writes.** The agent could record its own refusals, but not those made while it is down or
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
