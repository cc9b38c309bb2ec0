# `why` ruled out a race that showed in the size or existence of a file

An independent test of shell scripts found it. The script collected mismatches in a file and tested it with `[ -s FILE ]`.

**Cause.** A trial passed changed bytes to later reads, but answered `stat` and listings as recorded.

**Fix.** A trial is undecided if it empties a file or omits a change of one whose state is then read.

**Test.** The scenarios `value_passes_through_file_size` and `value_passes_through_marker`. Following a file by its name to a renamed directory confirmed harmless races, and was undone.
