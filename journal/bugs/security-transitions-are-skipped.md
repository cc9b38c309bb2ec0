# Open: recording skips AppArmor and SELinux transitions

- **Found by:** a review of [the policies that an exec ignored](recorded-exec-ignores-policy.md).
- **Cause:** the kernel executes the shim, so a profile or domain that depends on the program's file does not apply.
- **Fix:** not attempted. The shim would have to predict each transition and leave that exec to the kernel. The test machine has neither module, so that could not be checked, and there is no test.
