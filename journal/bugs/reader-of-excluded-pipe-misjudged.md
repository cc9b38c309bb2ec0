# The reader of a pipe from an excluded script was misjudged

**Found by** an independent test of the fixes of the client.

**Symptom.** `wc -l rotate_keys.sh | perl -I/usr/lib count.pl` left Perl unrecorded, which was a regression. The excluded script was recorded after `source <(cat FILE)`, `source /dev/stdin`, `bash --rcfile`, `perl -I lib`, or a filter.

**Cause.** The shim parsed the options of all interpreters alike, and followed only the first pipe.

**Fix.** The automaton answers from the table of programs that also names scripts. A shell that opens a marked pipe and reads the first 8 bytes of the script is excluded, with a gap. A filter between two pipes that reads the first 8 bytes of the script is excluded, and marks its output. So does `cat <FILE`.

**First attempt.** A test of the fix found that `source <(awk -f FILE)`, `read -N` and the shell behind a generator that imports an excluded module went unrecorded, and that `node -p` and `ruby -Ke` were recorded. The shell now compares the text, and an import marks no pipe.
The shell of `(grep -q A <FILE && cat other.sh) | sh` stays unrecorded, since nothing tells it from that of `sed 1d <FILE | sh`. So does `expect -c`, which reads further commands from its input.

**Option that lost.** Marking the output of every reader would drop the shell of `md5sum *.sh | awk ... | sh`.

**Cost.** Once a pipe is marked, each `read` except of a socket has a `statx`. With any exclusion, so has each open of a shell. `$(</dev/stdin)` on a marked pipe looks like `source`, and gets its gap.

**Open.** `excluded-script-in-pipe-is-recorded`: a filter is recorded, as are its readers, if an earlier program has changed those 8 bytes. So is a last reader that is no interpreter, such as `ssh`.

**Test.** `TestReaderOfAPipeIsExcludedOnlyForTheScript`.
