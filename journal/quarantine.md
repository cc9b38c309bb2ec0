# Old disks: a quarantine of objects

## Problem

Tombstones are forgotten after four epochs, so a store erased a disk that was two epochs behind its peers. Whether that disk was a
backup or had the only copy of a run was decided in six files, partly by modification times. Each refinement moved the loss to
another sequence of restores. For a disk without a lineage the two cases give the same evidence, which we had called unfixable.
That was the wrong conclusion: the question is undecidable, but nothing forced the store to answer it by deleting.

## Options

Only the last was built. The others were rejected on paper.

| Option | Space | `rm` of a live run | Getting a run back |
|---|---|---|---|
| Rename the whole directory, and catch up from nothing | Twice the data, so a disk that is over half full never catches up | Leaves its bytes in the renamed directory | Needs a second reader of the layout |
| The same, and delete the duplicates after the catch-up | The same peak | Right afterwards | The same |
| Merge always | None | Right | Not needed, but every old backup revives removed secrets on all three stores |
| Move only the objects that neither peer has | One batch | Right | The store appends them to itself |

The quarantine is a data directory that the store's own engine writes without peers. Bundles, the index, reference counts of blobs,
erasure and recovery therefore needed no second implementation. A peer's copy counts only if its hash chain is equal, because a key can be used again
once its tombstone is forgotten. A shorter copy of a stream is quarantined too, and deleted after the catch-up has shown that it is a prefix.

The quarantine counts toward the quota, since that bounds the disk. A store can thus be full until the operator decides, while the other two save.
It has no expiry: a timer would be the old deletion with a delay.

An expiry does not touch the quarantine, but a tombstone that an administrator has signed deletes the whole run there. Doing that in the store
instead of in `rm` also covers a store that was down.

## Files that are added to a current disk

| Option | Why not |
|---|---|
| Compare file times | Tried earlier: a current store emptied itself after `rsync` |
| List the files at a clean stop | Says nothing after a crash |
| A new header version with the epoch | Release 0.2.0 takes such a file for damaged, and deletes it after its catch-up |
| A journal record for each new file | Adds a sync to large appends, and fails on a full disk |
| Mix the epoch into the checksum of the header's slot, and list the open objects once in each epoch | Chosen |

To release 0.2.0 such a slot is torn, so it scans the file and loses nothing. A slot that is really torn counts as current, so damage
quarantines nothing. Each possible stamp is one more of the 2^32 checksums that passes.

## What the tests found

- Deleting a quarantined link because the store had it again also freed its blobs. After a power loss between a restored link and its blob, that lost the blob. A link is now redundant only with all of its blobs.
- The first replacement for the epoch file's time was a time in the lineage, with an exception for a disk that had never met a peer. Seed 129 of `TestRetentionSimulation` restored such a disk, and it listed a removed run. The time is now the first line of the epoch file, where earlier releases take it for the name of no tombstone.
- At first any unlisted file with a lower stamp was foreign. That quarantined the data of release 0.1.0 when it was extracted into a group that had just started empty, although such a group has forgotten nothing. The stamp must now be three epochs lower.

## Cost

A disk without a lineage, in a group that was restored twice, used to be merged if its file times looked recent. Its runs now wait in the quarantine.
At its first start such a store also serves nothing until one peer has answered. Files that are added before this release has written its first inventory are not recognized.
The modification time of the epoch file still schedules the next epoch, which cannot lose data, since all three stores must agree.
