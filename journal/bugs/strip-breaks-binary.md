# strip broke the installed binary

It was a documented cost of [starting under low limits](../low-limits.md). `strip` rewrote a file whose segments no longer cover its sections, and every recorded command then failed to start.

The installed binary now has no section table, so GNU `strip` reports an error and leaves it unchanged. Its symbols are in `build/linked/reprise`.

Test: `TestBinaryStartsAfterStrip`.
