# The launcher of `sudo` ran out of memory

- **Found by:** an independent test of the client. Release 0.3.0 has it too.
- **Symptom:** with `link_sudo` and `ulimit -v` near 200 MB, up to 4% of the calls of `sudo` crashed in Go's runtime and never ran their command.
- **Cause:** `execPrivileged` mapped the whole ring of 128 MiB for a few fields of its header, which left the runtime too little address space. Under a lower limit the mapping failed, and the command was not linked.
- **Fix:** it reads the header. No call of 40 crashed at each of eight limits from 40 to 230 MB, and commands were linked from 100 MB on.
- **Test:** `TestLauncherOfSudoDoesNotMapTheRing`.
