# A linked sudo has another command line (open)

- **Found by:** an independent test of the core.
- **How it showed:** with `link_sudo`, `pgrep -f '^sudo sleep'` did not find a running `sudo sleep`.
- **Cause:** the link is an argument of `sudo`, which must see it to check it against sudoers. `/proc/PID/cmdline` shows those arguments.
- **Why it is open:** no fix was tried, as no mechanism is known. Only a process itself can change its command line, and `sudo` is setuid, so the shim is not in it. `sudo` ignores `LD_PRELOAD` and removes it from the command's environment.
  An `argv[0]` of `sudo sleep` would satisfy this pattern alone, and would change the name in sudo's messages and for PAM.
- **Test:** `TestLinkedSudoKeepsItsCommandLine`, which is expected to fail.
