#!/bin/bash
# The script lacks release.tar.gz, and its clean-up checks for the directory release. CONTROL=1 names that directory staging.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'EOF'
import shutil, sys, tarfile
try:
    tarfile.open("release.tar.gz").extractall(sys.argv[1])
finally:
    shutil.rmtree(sys.argv[1], ignore_errors=True)
EOF
output_directory=release
[ "$CONTROL" = 0 ] || output_directory=staging
record_script run main "$PYTHON" script.py "$output_directory" && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if ! grep -A1 '^Probable cause' why.out | grep -q 'openat.*"release.tar.gz".*ENOENT'; then
	echo "why does not name the missing file that the exception names"
	exit 1
fi
