# The replayed stack neither grew nor became executable

- **Found by:** an independent test of the reports.
- **How it showed:** a script that raised `RLIMIT_STACK` and used over 64 MiB of stack crashed at replay. So did one that loaded a library with a trampoline on the stack.
- **Cause:** replay maps a fixed stack from the limit at the exec, and applied `PROT_GROWSDOWN` to one page.
- **Fix:** a change of the limit extends the stack to 8 GiB or to the next mapping, and a later mapping takes that space back. `PROT_GROWSDOWN` covers the stack from its start.
- **Test:** `TestStackThatGrowsAndBecomesExecutableIsReproduced`.
- **Cost:** up to 8 GiB of untouched address space in such a process.
