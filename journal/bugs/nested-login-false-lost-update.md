# `races` reported a lost update between two devices behind one router

- **Found by:** A tester.
- **Symptom:** Scripts that typed `ssh edge0` and `ssh edge1` on one router seemed to change one setting.
- **Cause:** The keys ignored the change of the prompt.
- **Fix:** After `ssh` or `telnet` and a new host name in the prompt, keys start with that name, as in `edge0: system`.
- **Test:** `TestDeviceBehindANestedLoginHasItsOwnKeys`.
- **Cost:** The peer and the dialect remain those of the first device.
