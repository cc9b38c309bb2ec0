# The relay of a privileged program changed the real script

- **Found by:** an independent test of the client.
- **How it showed:** `sudo tar -cf - FILE && rm FILE` on a full volume exited with 0 and deleted the source. `sudo grep` read its own output until the disk was full.
  `ulimit -f` was ignored, `fsync` failed, 30 concurrent commands exhausted `ulimit -u`, a seccomp filter lost the output, and the script's next line could overtake the program's.
  A failed exec of a setgid file ended the process, and after a downgrade every `sudo` of a running script failed.
- **Cause:** the shim executed `reprise` in place of each privileged program, and that put a pipe and a process between the program and its output.
- **Fix:** the relay is gone. The shim makes the script's own `execve`. Only with `link_sudo` does it execute `reprise`, and only for a loadable `sudo` or `runuser`, while the binary is the one that started the script.
  The agent still waits for a relay that an earlier release started, and recordings that have relayed output still replay it.
- **Test:** `TestRecordingChangesNoStatusOutputOrFile`, `TestReplayReportsAbsentOutputOfPrivilegedChild`, and the cases `replaced-binary` and `invalid-format` of `TestSudoInsideScriptReplays`.
- **Cost:** a new recording lacks what a privileged program writes straight to the script's streams. Replay says so, and `output_exact` is false. `link_sudo` or a pipe through `cat` records it.

## The failed attempt: reading a regular file back

A prototype noted the offset before `sudo sh -c 'sleep .3; echo own'`, and read the file up to the new offset after the wait.

| The output file | Bytes read back | Growth of the parent's `wchar` in `/proc/self/io` |
|---|---|---|
| Has no other writer | `own` | 5, for 4 bytes |
| The same, with `echo own \| tee /dev/null` | `own` | 13, for 4 bytes |
| `>>log`, while another process appends | `password=other`, `own` | 5 |
| `{ other & script; } >log` | `password=other`, `own` | 5 |

So it saves what other processes wrote, which may be excluded or secret, and replay would print that as the script's output.
A description without `O_APPEND` is no exception: a launcher's other children share its offset, and the kernel does not say how many processes have a description.
The size equaled the offset in every case, and `wchar` counts writes to any file, so neither proves who wrote a range.

A pipe or socket cannot be read back at all, and `tee(2)` would race with its reader.
