# Another user could open the ring of a root process

- **Found by:** an independent test of the client.
- **Symptom:** after `os.seteuid(1)`, `os.system` ran a shell as root with a ring that user 1 could read and write. That ring named the launcher, which root executed.
- **Cause:** the ring got an ACL for the effective user of `SO_PEERCRED`. Nothing looked at the real and saved IDs, the groups or the capabilities.
- **Fix:**
  - The shim opens root's ring with `setfsuid(0)` if the real user is root, so the shell is an ordinary child, and replays.
  - A ring of another user lies behind one directory for each group that the account lacks, since the entries of one ACL are alternatives.
    At first every group had one. A second test showed that 0.5.0 does not follow the link to such a ring, so a downgrade lost all running scripts of other users.
  - The agent refuses a process with mixed IDs or with capabilities. `CAP_WAKE_ALARM` is exempt, since `pam_systemd` gives it to each local session.
  - The paths of the launcher, the ring, the table of sites and the agent's socket pass from shim to shim in private memory. A child that has dropped root without an exec can still write the ring.
- **Rejected on paper:** a secret name for the ring, which recordings and command lines would show. Passing the ring as a descriptor would keep scripts with capabilities recorded, but needs another test for a change of user at each exec. It is the next step.
- **Cost:** a script of another user than root with capabilities is no longer recorded. The initial stack of each program has the four paths.
- **Not covered:** the shim still trusts offsets and counts in the ring.
- **Tests:** `test/recipes/privileges_test.go`.
