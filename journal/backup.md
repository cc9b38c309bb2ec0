# Backups follow the changes

## Problem

A store moves objects from files to bundles, so a file-by-file copy of a running one [can miss them](bugs/backup-of-running-store-omits-old-runs.md).
The only safe backups needed a stop or a snapshot, and nothing told the operator that a copy was unsafe.

## Options

| Option | Verdict |
|---|---|
| Write a checkpoint, suspend archiving and deletion, and copy the files | Not built. `rm` would keep its secrets and a full disk its bytes for hours, a dead client needs a lease, and it needs a second protocol for files |
| Hard links as a snapshot | Not built. Erasing an object punches a hole into the shared bundle, and it works only on the store's machine |
| `export` of each run | Not built. It lacks pins, revocations, tombstones and running runs, and repeats shared code |
| Follow the store's changes into a new data directory | Chosen. The store needed only to let an administrator list its changes |

The copy is written by the store's own engine, so every entry is checked against its hash chain, and a damaged object is read from a peer.

Three details make it consistent:

- A stream is read only up to its listed end. A later segment could name a blob that is not listed.
- If a listed object is gone when it is read, its replacement is in no listing yet, so the backup lists again.
- One store may lack what the other two have saved, for long if it is full. The backup therefore also copies what one caught-up peer has.

A copy of a running store has the same files as a crashed store, so no file's content can tell them apart. The marker `running` holds its own
inode number and creation time, which a crash or a snapshot keeps and a copy does not. It only causes a warning.

## Measurement

Three stores, the agent, a script that recorded about 2 MB/s and the command shared 3 cores and one disk. Three backups in a row, of 30,300 objects and
1.1, 0.99 and 0.85 GB, took 6.1, 5.5 and 5.0 s, and the command 144 to 159 MB of memory. The effect on the delay of saving was not measured.

## Cost

Every backup is a full one. Its objects are as old as the backup, as after a catch-up, so a restored passing run can expire later.

## What the tests found

A backup that was restored, quarantined and then extracted into the same directory again revived its removed run. The disk had kept that backup's epoch file,
so no file reappeared. A second lineage file whose epoch is four behind now counts as evidence too.
