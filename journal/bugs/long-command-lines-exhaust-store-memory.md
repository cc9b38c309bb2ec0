# One `xargs` exhausted the memory of each store in turn

An independent test of the limits recorded `seq 10000000 | xargs true`, about 3,000 execs with long command lines. The main process of the responsible store passed 1 GiB and was killed.
The next store took over the run and was killed too, and so was each restarted one.

A segment header has up to 64 KiB of each exec's arguments. A scan kept them all, and a seal copied them into the manifest, its JSON and the checkpoint: 15 times their size, in the store's own process.
Nothing else that a script can multiply, such as its processes, had a bound there either.

- A scan keeps 16 MiB of a stream's long command lines, and then 2 KiB of each. The cut depends only on the stream's earlier execs, so a scan from a checkpoint gives the same manifest.
  A checkpoint of an earlier release that has more is ignored.
- Each scan estimates what its seal will take. A store's main process refuses a run, a checkpoint or a manifest above a quarter of its memory, and any above 32 MiB while its live heap exceeds a quarter.
  Such a run keeps its data, is logged, and is tried again after a minute. Every store refuses it alike, so none dies of it.
- A store measures its children four times a second, and kills the largest if all together would leave less than a tenth of the machine's memory.

With `GOMEMLIMIT=400MiB`, a failed run of 130,000 processes was set aside. The stores peaked at 225 to 252 MiB, and still reported it with its message.
That trial showed that the budget counted 128 MiB of heap that a store never touches, which it now leaves out. No overload of starts was tried.

Cost: a run with over 16 MiB of long command lines in one stream gets another recording ID than in 0.5.0, and `ps` shows the later ones cut. The headers are still stored uncompressed.
The scans still run in the main process: about ten steps of the maintenance use them, and a child for each would be started in every pass.

Tests: `TestManifestKeepsABoundedSizeOfLongCommandLines`, `TestRunBeyondTheMemoryBudgetIsSetAsideWithItsData` and `TestOnlyTheLargestChildIsKilledAboveTheSharedLimit`.
