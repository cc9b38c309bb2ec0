# Sealing from segment headers

## Problem

A typical run has 29 million segments, and nearly all runs pass and are never opened. Yet `ls` has to know of each whether it
failed and how many gaps it has, expiry depends on the same facts, and `record; replay` has to seal in milliseconds.

## What a seal reads

The first design decoded every event once, deriving the manifest and the pack in the same pass. It was dropped before it was
written, because it charges every passing run for a pack. Instead the agent summarizes each range in the uncompressed segment
header (start, end, execs, forks, waits, gaps, blobs, peers), and the stores can return headers without bodies.

6 million events in 600,200 segments and 100 streams, local cluster, 32 cores at a load average near 50, alternating, client CPU:

| Method | CPU | Wall |
|---|---|---|
| Fetch and decode every segment | 11.7, 10.8, 11.2 s | 3.0, 3.0, 2.4 s |
| Fetch headers only | 1.12, 1.13, 1.11 s | 0.62, 0.47, 0.49 s |
| Start from a checkpoint that covers everything | 5, 7, 8 ms | 4, 7, 4 ms |

Headers alone gain 10 times. That would still be about 54 s of CPU for a typical run, in every `ls` while it runs, so the scan
state, whose size depends on processes and gaps but not on segments, is checkpointed beside the stores. A test holds that
checkpoints do not change the ID.

## Running or lost

No function of the segments can tell `still_running` from `lost_tail`: the bytes are the same. Comparing the last segment's time
with the sealer's clock was rejected, since a skewed clock would skip the wait for a tail that is about to be saved. The sealer
watches whether the stream grows, and agents send heartbeats. So the manifest has one input besides the data, which matters only if
a process has no end. The cost is 0.5 s for each command on a running run, and 2 s once for a lost host. `ls` does not wait: the
gap count is the same either way.

## Gaps are not stored in blocks

Keeping gap events inside the merged event sequence would let one stream's gap hide events that another stream has. Ranges are
split at their gap events, real events are merged first, and stored gaps only name the holes that remain. A property test cuts one
process into random overlapping ranges over three streams and checks every event and count.

Missing scripts have no process to carry a gap. `unverified` and `data_loss` of a whole run therefore appear as a process of that
name. Attaching them to every real process was rejected: it would halt the replay of scripts that are known to be complete.

## Mistakes found on review

- The first version failed every command if the manifest could not be saved, so full stores would have prevented a replay.
- Expiry trusted the saved summary, which any reader may write. It now scans the headers again, without checkpoints.
- A summary with more segments than the run has was taken as proof of loss. A seal that races with `rm` leaves such a summary to the
  next run of that name, so loss now also needs a stream in common.
- The repack directory was beside the store's data directory, where the systemd unit's user cannot write.

## Import stays local

Uploading an import would let an untrusted file add streams to an existing run of the same name, and would need a cluster and a
role that may write streams. The price is that stores cannot serve an imported recording.
