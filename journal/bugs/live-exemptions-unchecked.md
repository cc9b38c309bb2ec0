# A live replay reproduced what nothing recorded explained

**Found by** a review of the documented limits.

**Symptom.** The status was `reproduced` with wrong scratch data if the read was cacheable or went to a replica, with a failed `EXEC` or a serialization failure that an unrecorded client had caused, and with a foreign subscriber. A successful `EXEC` could be forwarded after a write of its watched key, which left the wrong value.

**Cause.** Results that one server cannot repeat were taken from the recording without a check.

**Fix.** Each needs a recorded cause, or else is a divergence: an earlier write of each key that differs, a write of a watched key, enough subscriptions, or a concurrent session that waits or writes. A successful `EXEC` precedes the writes that were sent after its `WATCH`. An abort that has such a cause is still imposed, because the choice of a victim depends on timers and page locks of the real server.

**Cost.** A stale read of a view, or of a URL that no write names, is now a divergence.

**Test.** `exemptions_test.go` in `internal/replay/live`. `TestRedisMakesTheRecordedChoices` had a failed `EXEC` without any writer, and now has one.
