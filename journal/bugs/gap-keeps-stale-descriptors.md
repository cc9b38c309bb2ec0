# Requests after an overflow went to the previous server

An independent test of the core found that a script which reconnected during an `overflow` gap had its later requests attributed to its earlier peer. Readers know a descriptor only from the calls that created it.

The shim now marks each descriptor that a dropped call opened, closed, duplicated or connected, and the first 64 after a dropped fork or exec. Before the next recorded access it writes a `descriptor_state` input for each, and for a changed working directory.
Describing all descriptors was rejected: with a thousand sockets, the descriptions could fill a ring that has just recovered.

A reconnection to the same peer whose first requests are lost counts as the old connection, as it did before. The format has a new input and a feature bit.
Earlier recordings, and gaps that the shim does not know of, such as `data_loss`, have no descriptions.

An independent test of this fix found that a pipe counted as closed if a dropped exec or `dup2` only kept it. The Exit of `pipe` and `socketpair` now has their inodes, which costs two `fstat` calls.
On a shared machine, with the other fixes of the shim, a Python `pipe` and two `close` took 8.9 µs instead of 7.3, and a `write` 0.52 µs instead of 0.42 (best of 15).

Tests: `TestDescriptorsAreDescribedAfterOverflow`, `TestStateKeepsPipeWithSameInode`.
