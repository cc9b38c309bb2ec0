# A restarted full store freed no blobs

Found by the independent test of the stores. After `rm` of 45 MiB, the store stayed full and "catching up".

**Cause.** A store deleted blobs only once it had caught up, since it might lack a link. Catching up needed their space.

**Fix.** A full store asks both peers which of its unreferenced blobs none of their links names, and deletes those. A peer that is down or of an earlier release gives no such evidence, and the blobs stay.
Copying the links in spite of the limit was rejected, because they could use up the space that removals need.

**Test.** `TestFullStoreThatCannotCatchUpFreesOnlyUnlinkedBlobs`.
