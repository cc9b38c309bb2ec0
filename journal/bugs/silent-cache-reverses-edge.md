# A cache that shows no stale value can reverse an edge

**Found by** a review of the documented limits.

**No fix is possible.** A listing returns `0`. Two `PUT` requests follow, and then the listing returns `1`, without a caching header. Two histories give this recording:

1. There is no cache, and `1` is the state after both writes.
2. An unrecorded client refilled a cache between the writes, and `1` is the state after the first.

The meaning of the body is unknown. A first or repeated response is already only a guess.

**Label.** The edge states `no_cache`, and a `cache` in `inference.toml` makes it a guess. See [assumptions](../edge-assumptions.md).

**Test.** `TestChangedListingAssumesNoCache` in `internal/analysis/causal`.
