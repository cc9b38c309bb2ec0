# One index, in periods, with saved state and a key index

**Problem.** The index had two algorithms. Periods had to give the result of the whole-run build, and gave up under eight conditions, one of which was an idle undecoded connection.
On separate machines the follower of [the typical run](time-typical-run-0.4.0.md) gave up after 50 s. The first replay then waited 780 s for the first block of each of 80,612 processes in turn, and built the whole index in 330 s.
The store's own attempt filled its disk. A lost follower started again from the first event, and `history` decoded every request.

The design is that of 37dadcc8, without its ranks, ported onto the rules of `causal.Version` 71.

## Periods are the definition

The whole-run build is deleted, and a short run is one period. What must hold: a followed index equals a later build, no recorded edge is lost, and no confident edge is wrong.
[Following a run](../docs/internals/periods.md) describes the result.

| Obstacle | Rejected | Chosen |
|---|---|---|
| A request that outlasts its period | Waiting, which may never end. An edge in a later period cannot be enforced | Each period closes copies of the decoders |
| Late evidence | Inferring earlier periods again needs their operations, and changes published bytes | An amendment that lowers grades when an edge is read |
| A history that never settles (SQL, queues, undecoded peers) | Spilling it, since each period would load it again | Fixed limits. A boundary implies the edges from what is dropped |
| A connection that a child starts to use | Building again from its first use | It counts as shared from the child's first use |
| An edge that leads backward | Inferring the period again for each candidate boundary | Edges near the boundary are set aside, and the boundary is chosen afterwards |

## Saving decoders

[The first design](following.md) rejected this, because a dozen decoders would each need a format. They do not: `base/snapshot` encodes any graph of plain data by reflection,
and a hash of the types replaces versioning, since all such state can be computed again. One codec gives the copies for open requests, the resume points and the follower's state.
Callbacks are attached again after decoding. A test decodes every capture from a copy after each transfer. It found that SNMP and DNS keep values in interfaces, which each protocol now lists.
SSH, HTTP/2 and TLS decryption hold library state that it cannot save, so those processes are decoded from an earlier point.

Also rejected: storing the decoded requests (a second copy of the payloads), a journal of session commands for each protocol (a format for each decoder again), and a standby follower (twice the CPU).

## What the later rules needed

| Rule since 318a2d51 | Problem | Chosen |
|---|---|---|
| Sockets from `SCM_RIGHTS` | They were one more reason to give up, and depended on whether the sender ever used the socket | Each host with such a socket is read once more, from where that paused. Only uses before the passing count |
| Clones with one server ID | A period may lack the evidence | The finding is inherited |
| `peer_order`, the decoders of SQL secrets | New state, with callbacks | Both are saved. Otherwise a successor would read every script with a database connection from its start |
| The answer to a password prompt is masked | `history` knew the prompt from the previous request, which a resume point skips | The decoder keeps it |
| `history` lists refused and undecoded requests by their words | They have no operation | The key index has those words, and a write of every key |

## Round trips and disk

| Problem | Rejected | Chosen |
|---|---|---|
| The first time of each process | The manifest, whose bytes are the recording's ID | The pack's table. A pack of an earlier release is read 64 processes at a time |
| A block for each process and step | More scan workers, each of which has buffers for 64 partitions | Whole windows, eight ahead, each fetched at most once |
| The follower's copy of the pack, 4.3 GB in an hour | | Holes in its file, and reads from its own windows |
| A recording that was sealed just before the follower passed it | The command indexes the whole run | A second builder continues from an earlier state |

## Measurements

Each is one run on six cores of a shared machine, unless it says otherwise.

**Equal results.** The digests of the edges of all scenarios of `analysis/causal`, which have one period, are those of the whole-run build.

`ordercheck -loads idle` scored the same 23 recordings with each build. Two workloads lacked their Python packages. Short periods have steps of 50 ms, a margin of 400 ms and at least 1,000 events.

| | 0.4.0 | One index | With short periods |
|---|---|---|---|
| Orderings found, of 123,654 | 99.889% | The same output | 99.886% |
| Wrong `proven` and `likely` edges | 0 of 132,716 | The same | 0 of 134,259 |
| Wrong guesses | 1,100 of 21,112 | The same | 1,124 of 21,897 |

Each scenario of under 400 events was also followed once in eight steps, with a margin of one step and a failover after each. Every state could be saved, and every followed index equaled a later build.
With such a margin of milliseconds, edges whose evidence came later were missing, most of them `peer_order` guesses.

**The mixed run,** on three hosts for 150 s with 5.7 million accesses and 12,220 processes, and 2 ms between the reader and the stores:

| | |
|---|---|
| An extension by 10 s of the run | 1.4 to 3.1 s |
| From a kill of the follower's store to the successor's start, and then to the end of its first extension | 34 s, and 12 s |
| Publishing the tail | 1.3 and 1.6 s, of which the pack had 0.5 and 0.6 |
| Cold `replay` of two scripts, and `history` of a rare key, with the run going on | 4.2 s, and 1.2 s |
| A build from the export, with the 12 periods one after the other | 9.2 s, 38 core-seconds, 1.1 GB |
| `history` of a rare key and of a hot one, warm, from the export | 0.45 s, and 1.5 s |

In a profile of 20 s the pack took 23% of the follower's CPU time, the secrets 20%, the scan 17%, the other stages 7% and one state 7%.

**The typical run on separate machines,** with build 6faff30b: the follower used one core and lagged by 1 to 3 s. Publishing the tail took 1 to 3.6 s, so the aim of 1 s is missed.
A successor began 41 s after the kill of its store. A state had 110 MB and took 10 to 12 s, which is why a request now interrupts it.
In 25 minutes it never started again, its lag reached 7.9 s once, and the slowest tail took 5.1 s.

**A second mixed run** had 4.0 million accesses and 4,635 processes, and the follower's store was killed at its end. The followed index and a later build have the same 847,911 edges, by SHA-256.
A command's own build from the published pack took 6.7 s at a round trip of 2 ms and 6.8 s at 40 ms.

**`history --key '*trunks*'` on the typical run** took 13.9 s at minute 5 and 19.9 s at minute 20. The key index did select the sections. But the decoder of a running SSH script cannot be copied,
so its last section may have any key, and it has no resume point. It was decoded from its start in each of about five rounds that widen the search. Now only a process with a new section is loaded again.
That was not measured on the typical run, and the one pass that remains still grows with the run.

## Memory

A generated run of 80,000 children in 225 periods took 1,945 bytes of the builder for each child, 0.3 s to finish, and 0.4 s to open, with 2.9 MB of metadata.
Shrinking the reader, the kernel evidence and the scan state of an ended child to a few numbers leaves 930 bytes in `TestFollowerReleasesEndedProcesses`. Half of that is its metadata.

Processes are not what fills the follower at this size. After 70 s of the mixed run above its live heap was 277 MB, of which the keys and their labels had 87 and the two Bloom filters 64.
Those are bounded, but the heap doubles between collections: 2.1 GB after 7 minutes of the typical run. It now grows by 40%.

## Wrong guesses

- The merge gave the flag of a backward edge the first bit of the assumptions. It compiled, and every edge that assumed no unrecorded writer read as rejected. The header was full, so the grade now has two bits instead of three.
- The index was expected to be most of the follower's work. The pack and the secrets take more.

## Not done

- The manifest, the pack's table and the metadata have an entry for each process, in memory and in each publication.
- The tail has up to 27 s to scan, since a step is scanned only once it has been saved whole.
- A process with an SSH or HTTP/2 connection has no resume point, so `history` decodes it from before that connection.
- A build runs its periods one after the other, and a follower of a new version starts the index from the first event.
