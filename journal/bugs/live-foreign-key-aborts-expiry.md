# Another user's keys stopped an expiry in a live replay

- **Found by:** an independent test of the fix for [undeclared reads](live-undeclared-read-sees-expired-key.md).
- **Symptom:** with two ACL users and the default user off, a script found its expired lock and diverged in 8 of 9 recordings.
- **Cause:** the expiring keys of all users precede a script with unknown keys, and `expireScript` ended at the first forbidden one.
- **Fix:** it handles all keys, and then returns the error, so that the default user is still tried.
- **Test:** `TestForbiddenKeysDoNotStopTheExpiryOfOthers`.
