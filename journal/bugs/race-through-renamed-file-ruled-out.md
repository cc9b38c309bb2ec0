# `why` ruled out a race whose value passed through a renamed file or a file name

**Found by** an independent test of shell scripts. The hard link, the directory and the two files were found while fixing it.

**Symptom.** `get mtu >tmp; mv tmp mtu.txt; grep -q 9000 mtu.txt` failed because of an overwritten value, which `why` listed as "Ruled out".

**Cause.** The trial did not carry the change to the failure, and counted as complete.

| The value went through | The trial | Fix |
|---|---|---|
| A renamed file or directory, or a hard link | changed only reads of the same path | It also changes reads of the same inode, until a write by another path may have reused it |
| Two files that one program reads | kept only the last changed file | It keeps all |
| The name of a file | was told that the new path does not exist | Such a trial refutes nothing, and the race is listed as "Also seen" |

A process that opens its own file again reads the changed content through that description (`FileChange.Opening`).

**Tests.** The scenarios `value_passes_through_own_file`, `value_passes_through_renamed_file`, `value_passes_through_two_files` and `value_passes_through_file_name` of `test/why`.
