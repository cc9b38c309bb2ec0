# The launcher of `sudo` ran out of memory

- **Found by:** an independent test of the client. Release 0.3.0 has it too.
- **Symptom:** with `link_sudo` and `ulimit -v` near 200 MB, up to 4% of the calls of `sudo` crashed in Go's runtime and never ran their command.
- **Cause:** `execPrivileged` mapped the whole ring of 128 MiB for a few fields of its header, which left the runtime too little address space. Under a lower limit the mapping failed, and the command was not linked.
- **Fix:** it reads the header.
- **Second part:** an independent test found that 4 to 10% of the calls still crashed between 96 and 98 MiB, in the launcher and in the linked `record`. The shim raises the hard limit by 129 MiB, which there just passes the runtime's minimum of 224 MiB. The launcher now executes `sudo` directly under a hard limit below 257 MiB.
- **Cost:** the command is not linked below `ulimit -v` 128 MiB, or below an inherited hard limit of 257 MiB.
- **Test:** `TestLauncherOfSudoDoesNotMapTheRing`, `TestSudoIsNotLinkedUnderALowAddressSpaceLimit` and `TestFixedIssues/sudo-launcher-runs-out-of-memory`.
