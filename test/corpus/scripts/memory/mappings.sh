# madvise, mremap, and writes to files that are mapped.
date +%N
set -e
for name in $("$PROGRAMS/memory"); do "$PROGRAMS/memory" "$name"; done
