# Recording skipped AppArmor and SELinux transitions

- **Found by:** a review of [the policies that an exec ignored](recorded-exec-ignores-policy.md).
- **Cause:** the kernel executes the shim, so a profile or domain that depends on the program's file did not apply.
- **Fix:** the shim predicts a transition, and leaves that exec to the kernel, with a gap. It reads `attr/exec` for a requested label, and asks selinuxfs for the context that the exec would give.
  For AppArmor the agent compiles the attachments of all loaded profiles to an automaton.
- **Rejected on paper:** a traced trial exec would need no prediction, but costs a process for each exec and sends the script a `SIGCHLD`.
- **Not covered:** the kernel has no query for the `px` and `cx` rules of a confined process, so only targets with an attachment are found. `record --required` does not refuse such a command.
- **Tests:** `test/recipes/labels_test.go`. **They use mocks of the kernel's files.** The test machine has neither module, so no real policy was tried.
