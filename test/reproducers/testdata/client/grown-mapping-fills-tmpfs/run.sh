#!/bin/bash
# A script grows a mapping of a sparse file on a tmpfs of 12 MiB to 32 MiB, and writes another file. With CONTROL=1 it is not recorded.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >grow.py <<'END'
import mmap
file = open("volume/sparse", "w+b")
file.truncate(4096)
pages = mmap.mmap(file.fileno(), 4096)
pages.resize(32 << 20)
with open("volume/report", "wb") as report:
    report.write(bytes(100000))
END
mkdir volume
command=("$REPRISE" record --required --run job -- "$PYTHON" grow.py)
[ "$CONTROL" = 1 ] && command=("$PYTHON" grow.py)
unshare --mount --propagation private sh -ec 'mount -t tmpfs -o size=12m tmpfs volume; exec "$@"' sh "${command[@]}" 2>record.log && exit 0
grep -q 'No space left' record.log || fail_setup "record: $(tail -1 record.log)"
echo "the script fails with ENOSPC"
exit 1
