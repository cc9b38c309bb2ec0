# Open: the key of a delayed `SET` expires too early in a live replay

- **Found by:** an independent test of the fix for [undeclared reads](live-undeclared-read-sees-expired-key.md).
- **Symptom:** `SET ... PX 1000` waited 1.5 s behind `BLPOP` in a pipeline. A script that found the key without declaring it diverges. With `GET` in its place the status is `reproduced`, but the key is deleted at the end.
- **Cause:** the deadline counts from the send of the `SET`.
- **Not undone:** before that fix, the same recording was `reproduced` without the key, and scripts read expired keys. Both are false states.
- **Lead:** the deadline lies between the send and the reply plus the time to live. Counting from the reply would keep expired keys of a client that reads its replies late, so a use in that interval needs both outcomes.
- **Test:** `TestScriptFindsTheKeyOfADelayedSet` in `internal/replay/live` is expected to fail.
