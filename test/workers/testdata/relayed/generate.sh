#!/bin/bash
# Writes stores.tar.gz in this directory. Run it as root, with a binary that relays the output of privileged programs, such as that of 318a2d51.
# Usage: generate.sh REPRISE_BINARY
set -eu
binary=$(realpath "$1") output_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d /tmp/reprise-fixture.XXXXXX)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
cp "$binary" reprise
for role in copy_input create_flag await_flag cause_gap run_daemon fill_pipe; do
  cc -Os -s -nostdlib -fno-stack-protector -Wl,-z,noseparate-code -static-pie -DROLE=$role -o $role "$output_directory/program.c"
done
chmod u+s copy_input

# The namespaces keep this machine's name and addresses out of the recordings.
env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin REPRISE_HOME="$work_directory/home" unshare --net --uts bash -eu <<'END'
ip link set lo up
hostname host-1
./reprise cluster up
record_script() { ./reprise record --required --run "$1" -- "./$2" </dev/null 2>&1 | { sleep "${3:-0}"; cat >/dev/null; }; }
record_script order await_flag &
record_script order create_flag
wait
record_script gap cause_gap
record_script daemon run_daemon
record_script overlap fill_pipe 4
./reprise pin order gap daemon overlap
./reprise cluster down
tar --create --gzip --file stores.tar.gz --directory home/data --exclude reserve store1 store2 store3
END
cp stores.tar.gz "$output_directory"
