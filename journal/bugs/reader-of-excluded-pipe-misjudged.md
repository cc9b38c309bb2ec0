# The reader of a pipe from an excluded script was misjudged

**Found by** an independent test of the fixes of the client.

**Symptom.** `wc -l rotate_keys.sh | perl -I/usr/lib count.pl` left Perl unrecorded, which was a regression. The excluded script was recorded after `source <(cat FILE)`, `source /dev/stdin`, `bash --rcfile`, `perl -I lib`, or a filter.

**Cause.** The shim parsed the options of all interpreters alike, and followed only the first pipe.

**Fix.** The automaton answers from the table of programs that also names scripts. A shell that opens a marked pipe and reads it in blocks of at least 128 bytes is excluded, with a gap. A filter between two pipes that reads the first 8 bytes of the script is excluded, and marks its output. So does `cat <FILE`.

**Tests of the fix.** `read -N 32` stopped the recording, and the script was recorded under `node -p`, under `ruby -Ke` and after `perl -pe CODE FILE`. These are fixed.
`source <(awk -f FILE)`, `(grep -q A <FILE && cat other.sh) | sh` and the shell behind a generator that imports an excluded module go unrecorded, as the replay says. Comparing the shell's input with the script's start, and marking no pipe at an import, kept two of them recorded.
That was undone, because `source <(grep -v '^#' FILE)` and a Python script that prints the file then leaked it. Only the text could tell these apart, and a secret in the stores is the worse error.

**Option that lost.** Marking the output of every reader would drop the shell of `md5sum *.sh | awk ... | sh`.

**Cost.** Once a pipe is marked, each `read` except of a socket has a `statx`. With any exclusion, so has each open of a shell. `$(</dev/stdin)` on a marked pipe looks like `source`, and gets its gap.

**Open.** `excluded-script-in-pipe-is-recorded`: a filter is recorded, as are its readers, if an earlier program has changed or removed those 8 bytes. So is a last reader that is no interpreter, such as `ssh`. A search for those bytes at each line of a read [was undone](filter-of-ordinary-data-is-unrecorded.md). Recognizing any line needs a fingerprint of the whole script, for which the ring's header has no room.

**Test.** `TestReaderOfAPipeIsExcludedOnlyForTheScript`.

**Links.** Marking the pipe at every open of an excluded script stopped the recording of a shell that sourced the output of `python3 link.py`. An interpreter that reaches its script through a link marks none.

**Closed** by [one safe direction](../safe-masking.md): any reader is now unrecorded. Test: `TestAnyReaderOfAnExcludedPipeIsUnrecorded`.
