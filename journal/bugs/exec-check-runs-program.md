# The emulated exec differed from the kernel's

- **Found by:** independent tests of the client and of the reports.
- **How it showed:** `AT_EXECVE_CHECK` on a descriptor executed the program. `fexecve` of a script gave it its path as `$0`, and succeeded with `O_CLOEXEC`. A filter that failed `stat` failed every exec.
- **Cause:** the shim replaced a descriptor by its path and dropped the other flags, and it took each error of its own `stat` for that of the exec.
- **Fix:** it emulates only a plain `fexecve` whose path names the same inode, and gives a script `/dev/fd/N`. The kernel executes the rest, with a gap. An error counts only if `stat` works for `/`.
- **Test:** `TestExecOfDescriptorEqualsTheKernels`, `TestExecSucceedsUnderFilterThatFailsCallOfTheShim`.
- **Cost:** a replay halts at `AT_EXECVE_CHECK`, as it did for a check by path.
