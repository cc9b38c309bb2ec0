# A run that expired during `ls` was shown with a whole retention period left

**Found by** comparing the listings of two groups under store faults: 3 of 1,777 runs were gone before their listed time.

**Cause.** `ls` reads the ages of streams after the listing. A stream that only one store still had counted as saved just now.

**Fix.** If the ages postpone an expiry that is otherwise due, `ls` confirms afterwards that the run exists and has no expiry intent.

**Test.** `TestRunThatExpiresDuringAListingGetsNoLaterExpiryTime`.
