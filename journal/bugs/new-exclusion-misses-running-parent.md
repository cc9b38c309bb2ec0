# A new exclusion did not reach the children of a running script

- **Found by:** an independent test of the client.
- **Cause:** `record` compiled the exclusions once, at the start of a script.
- **Fix:** the agent reads the configuration each second, and writes a changed automaton to one of two slots in each ring. The shim applies it besides the first one.
  Replacing the first in place was rejected: running shims have mapped only its size, and those of 0.3.0 would crash.
- **Cost:** one read of the configuration per second. Scripts that 0.3.0 started keep their old list.
  So does a process that has installed its own seccomp filter: the first attempt mapped the slots there too, and an independent test of the fix showed that this killed it.
- **Test:** `TestNewExclusionAppliesToChildrenOfARunningScript`.
