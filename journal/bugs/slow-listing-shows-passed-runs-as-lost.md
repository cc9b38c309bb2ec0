# A slow listing showed runs that had passed as lost

**Found by** `ls --failed` at a round trip of 80 ms, while 1,500 jobs ended.

**Cause.** The listing had a script without an end. The age of its stream was read seconds later, when the script had ended, and a stream that was 5 s old counted as that of a silent host.

**Fix.** A host is lost only if a second listing, after the ages, has no more segments. The same kind of fault made `ls --peer` fail if a run expired during it,
and made a follower that had been paused compare an old listing with the present time.

**Test.** `TestStaleListingTakesOnlyASilentHostForLost`, `TestRunThatExpiresDuringAListingFailsNoFilterByPeer`.
