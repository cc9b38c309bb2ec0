# A state file with the name of code was invisible

An independent test of the on-call commands found it. `races`, `history`, `grep` and `why` omitted a lost update of `state.sh`.

**Cause.** The name alone decided that a file is code.

**Fix.** A file that has an edge, or that the process writes, is data. `grep` has no index, so it scans a second time if the selected processes write such a file.

**Tests.** The scenario `state_file_with_source_extension`, `TestCommandsListEveryRequest`.
