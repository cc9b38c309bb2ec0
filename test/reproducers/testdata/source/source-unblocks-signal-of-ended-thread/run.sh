#!/bin/bash
# An edit unblocks the pending SIGPIPE of a thread that ends. With CONTROL=1 it is the main thread.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >main.py <<'END'
import os, signal, sys, threading, time
def write_to_closed_pipe():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])
    reader, writer = os.pipe()
    os.close(reader)
    try:
        os.write(writer, b"x")
    except BrokenPipeError:
        pass
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
thread = threading.Thread(target=write_to_closed_pipe)
thread.run() if sys.argv[1] == "1" else (thread.start(), thread.join())
time.sleep(0.5)
END
sed 's/\[signal.SIGPIPE\]/[]/' main.py >edited.py
"$PYTHON" edited.py "$CONTROL"
[ $? = 141 ] || fail_setup "SIGPIPE does not kill the edited script"
record_script job main "$PYTHON" "$PWD/main.py" "$CONTROL" || fail_setup "record"
"$REPRISE" replay job --source "$PWD/main.py=$PWD/edited.py" || exit 0
echo "an edit that kills the script is reproduced"
exit 1
