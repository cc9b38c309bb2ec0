# Open: a closed subscriber of another channel makes a live replay undecided

- **Found by:** an independent test of the fix for [closed subscribers](live-lua-publish-counts-closed-subscriber.md).
- **Symptom:** a script with unknown keys that assigns the result of `PUBLISH` is `undecided` with a correct state.
- **Cause:** such a script has no footprint of its channel, and any assignment counts as a use.
- **Not undone:** without the rule, such a script can be `reproduced` with a false state.
- **Lead:** read the channel from the text if each `PUBLISH` has a literal.
- **Test:** `TestScriptPublishesToAnotherChannelThanAClosedSubscriber` in `internal/replay/live` is expected to fail.
