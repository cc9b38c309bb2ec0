# `why` reported a race that a queue excludes

An independent test of the on-call commands found it. It said that a read could have come first, although the reader had waited in `BLPOP` for the job of the writer.

**Cause.** Only recorded edges counted as order.

**Fix.** `isSynchronized` also follows `message` edges. If the reader saw a later write of the writer, or both are threads of one process, the text names that possible order. "This is no race" also requires that no other write is unordered.

**Tests.** `TestOrderThroughAHiddenComponent`.
