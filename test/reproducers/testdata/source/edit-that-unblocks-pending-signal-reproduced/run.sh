#!/bin/bash
# A blocked SIGTERM stays pending until the exit, and the edit removes the block. With CONTROL=1 the script unblocks it at the end.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >job.py <<'SCRIPT'
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getpid(), signal.SIGTERM)
open("done", "w").close()
SCRIPT
[ "$CONTROL" = 1 ] && echo 'signal.pthread_sigmask(signal.SIG_SETMASK, [])' >>job.py
grep -v SIG_BLOCK job.py >edited.py
"$PYTHON" edited.py
[ ! -e ./done ] || fail_setup "edited.py was not killed"
record_script change job "$PYTHON" "$PWD/job.py"
[ -e ./done ] || fail_setup "job.py did not create the file"
! "$REPRISE" replay change --source "$PWD/job.py=edited.py"
