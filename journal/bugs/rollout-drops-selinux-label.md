# A rewritten crontab lost its SELinux label

- **Found by:** A review of the code.
- **Symptom:** An enforcing cronie would refuse the file. That was not observed, since no machine with SELinux was available.
- **Cause:** The new file got only the owner and the mode.
- **Fix:** It gets all extended attributes, or the rollout fails.
- **Cost:** None.
- **Test:** `TestCrontabKeepsItsExtendedAttributes`, with an attribute of the user.
