# A slow upload of code made a live host look lost

Known from earlier work, and documented as a limit. While a run's first upload of code took seconds, a seal on another host reported a `lost_tail`.

**Cause.** Heartbeats were queued behind the segment that waited for its blobs, so the stream did not grow.

**Fix.** While it saves blobs, a stream appends the waiting registrations and its own heartbeats. The seal then shows `still_running`, which means that events are still to come.

**Test.** `TestStreamSendsHeartbeatsDuringTheUploadOfCode`.
