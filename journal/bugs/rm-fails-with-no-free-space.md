# `rm` failed when another program had filled the disk

Found by the independent test of the stores: status 4, "no space left on device". `pin` failed in the same way.

**Cause.** The 256 MiB that a store leaves free restrain only the store, and a tombstone must be written before anything is deleted.

**Fix.** Each store keeps eight files of 640 KiB, and deletes one whenever a pin, an intent, a tombstone or the index of a removal finds no space. It creates them again when there is room.
A program that goes on writing can take that space first.

**Cost.** 5 MiB on each store.

**Test.** `TestRemovalSucceedsWithNoFreeSpace`.
