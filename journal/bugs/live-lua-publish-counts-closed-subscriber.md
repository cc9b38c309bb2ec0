# Open: `PUBLISH` in a Lua script counts a closed subscriber in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** a script that queued a job if `PUBLISH` returned 0 was `reproduced` without the job. One that returns the count diverges.
- **Cause:** the connections of subscribers stay open until the replay ends.
- **Partial fix:** the status is `undecided` if a script that writes uses the result after a subscriber of the channel closed its connection. `TestScriptThatCountsAClosedSubscriberIsUndecided` shows it.
- **Still open:** the divergence. Closing the connection earlier would lower the count of a `PUBLISH` that no edge puts before the close, so the close must become an ordered request.
- **Test:** `TestScriptReturnsTheCountWithoutAClosedSubscriber` in `internal/replay/live` is expected to fail.
