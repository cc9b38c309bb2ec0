# `why` ruled out a race whose value was exported

An independent test of shell scripts found it. The child that checked the value got it in its environment.

**Cause.** A trial stops at `execve` and compared only the arguments. It also took any program that had exited with 0 to do so with other arguments.

**Fix.** A changed environment or argument leaves the trial undecided, unless the program only slept, printed or stored something that nobody read.

**Test.** The scenarios `value_passes_through_environment` and `value_passes_through_exit_status`.
