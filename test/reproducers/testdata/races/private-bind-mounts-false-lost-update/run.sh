#!/bin/bash
# Two scripts update one path in their own mount namespaces: on bind mounts of one device, as with PrivateTmp, and by rename on two devices.
# With CONTROL=1 they write in place on two devices. It needs root.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'EOF'
import ctypes, os, sys, time
name, mode, prefix = sys.argv[1:]
library = ctypes.CDLL(None)
os.mkdir(prefix + name)
assert library.unshare(0x20000) == 0 and library.mount(None, b"/", None, 0x44000, None) == 0
assert library.mount((prefix + name).encode(), b"state", b"tmpfs", 0x1000 if mode == "bind" else 0, None) == 0


def write_file(content):
    with open("state/new-" + name if mode == "rename" else "state/vlans", "w") as file:
        file.write(content)
    if mode == "rename":
        os.rename("state/new-" + name, "state/vlans")


def wait_for_file(suffix):
    while not os.path.exists(prefix + suffix):
        time.sleep(0.02)


for step, action in enumerate((lambda: write_file("1"), lambda: open("state/vlans").read(), lambda: write_file("1," + name))):
    if name == "west":
        wait_for_file(f"east{step}")
    action()
    os.mkdir(f"{prefix}{name}{step}")
    wait_for_file(f"west{step}")
assert open("state/vlans").read() == "1," + name
EOF
mkdir state
status=0
for run in bind rename; do
	mode=$run
	[ "$CONTROL" = 1 ] && mode=tmpfs
	record_script "$run" east "$PYTHON" script.py east "$mode" "$run-" &
	record_script "$run" west "$PYTHON" script.py west "$mode" "$run-" || fail_setup "west failed"
	wait $! || fail_setup "east failed"
	echo "$run: expected no lost update"
	"$REPRISE" races "$run" | grep -i 'lost update' && status=1
done
exit $status
