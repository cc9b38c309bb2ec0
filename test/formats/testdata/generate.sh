#!/bin/bash
# Writes the fixtures of the current formats to a new directory. Run it, as root, when a format version changes.
# Usage: generate.sh REPRISE_BINARY OUTPUT_DIRECTORY
set -eu
binary=$(realpath "$1") source=$(realpath "$(dirname "$0")/program.c")
mkdir "$2"
output_directory=$(realpath "$2")
work_directory=$(mktemp -d /tmp/reprise-fixture.XXXXXX)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
cp "$binary" reprise
flags=(-Os -s -nostdlib -fno-stack-protector "-Wl,-z,noseparate-code")
cc "${flags[@]}" -static-pie -o interpreter "$source"
cc "${flags[@]}" -pie "-Wl,--dynamic-linker=$work_directory/interpreter" -o program "$source"
echo 'void _start(void) { __asm__("syscall" : : "a"(231), "D"(0)); }' | cc "${flags[@]}" -static-pie -o quiet-interpreter -x c -
cc "${flags[@]}" -pie "-Wl,--dynamic-linker=$work_directory/quiet-interpreter" -o succeed "$source"
cc "${flags[@]}" -DWAIT_FOR_INPUT -static-pie -o waiting-interpreter "$source"
cc "${flags[@]}" -pie "-Wl,--dynamic-linker=$work_directory/waiting-interpreter" -o wait "$source"
for role in importer forker writer reader; do
  cc "${flags[@]}" "-D${role^^}" -static-pie -o "$role" "$(dirname "$source")/roles.c"
done
mkdir site-packages
for name in {a..t}; do printf "$name%4095s" "" >"site-packages/$name.so"; done
sleep 11 # the agent stores files by hash only once they are no longer new

# The namespaces keep this machine's name and addresses out of the recording.
env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin REPRISE_HOME="$work_directory/home" unshare --net --uts bash -eu <<'END'
ip link set lo up
hostname host-1
./reprise record --required --run fixture --name probe --label ticket=4711 -- ./program </dev/null >stdout 2>/dev/null || true
./reprise seal fixture --json >seal.json
./reprise dump fixture --json >dump.json
./reprise export fixture -o export.reprise
./reprise verify fixture
./reprise cluster down
tar --create --gzip --file stores.tar.gz --directory home/data --exclude reserve store1 store2 store3

./reprise cluster up
for run in pinned marked held-a held-b incident-good unkept; do
  ./reprise record --required --run "$run" -- ./succeed </dev/null >/dev/null
done
./reprise record --required --run incident-bad -- ./program </dev/null >/dev/null 2>&1 || true
./reprise seal held --runs 'held-*'
./reprise seal incident --runs 'incident-*'
./reprise pin pinned held
./reprise mark --failed marked
./reprise ls --json >kept.json
./reprise cluster down
tar --create --gzip --mtime 2024-01-01 --file kept.tar.gz --directory home/data --exclude reserve store1 store2 store3

# The stores archive from 256 objects. The last script runs while they are down, so its events are only in the spool.
./reprise cluster up
for index in $(seq 70); do
  ./reprise record --required --run "archived-$index" -- ./program </dev/null >>archived.stdout 2>/dev/null || true
done
mkfifo input
./reprise record --required --run spooled -- ./wait <input >spooled.stdout 2>/dev/null &
exec 3>input
sleep 7
./reprise cluster status | awk '$2 == "store" { print $3 }' | xargs kill
sleep 2
exec 3>&-
sleep 4
./reprise cluster down
tar --create --gzip --file spool.tar.gz --directory home/data --exclude reserve store1 store2 store3 agent

# Later starts of the importer are stored against a template, and the manifest of the forker has a process table.
rm -r home
for run in importer-{1..3} forker writer; do
  ./reprise record --required --run "$run" -- "./${run%-*}" </dev/null >"$run.stdout"
  sleep 3
done
./reprise record --required --run reader -- ./reader </dev/null 2>/dev/null || true
sleep 15
for run in importer-3 forker reader; do ./reprise export "$run" -o "$run.reprise"; done
./reprise cluster down
tar --create --gzip --file roles.tar.gz --directory home/data --exclude reserve store1 store2 store3

# With two groups, each has the pins and marks, and witnesses of the other's streams.
export REPRISE_HOME=$PWD/fleet
./reprise cluster init $(for index in {1..6}; do echo "store$index=127.0.0.1:740$index"; done)
for name in store{1..6}; do
  ./reprise cluster issue store "$name" -o "$name"
  REPRISE_HOME=$PWD/$name ./reprise store --name "$name" 2>/dev/null &
done
./reprise cluster issue agent host-1 -o host-1
REPRISE_HOME=$PWD/host-1 ./reprise agent 2>/dev/null &
until REPRISE_HOME=$PWD/host-1 ./reprise doctor >/dev/null; do sleep 1; done
for run in {pinned,marked,held}-{1..6}; do
  REPRISE_HOME=$PWD/host-1 ./reprise record --required --run "$run" -- ./succeed </dev/null >/dev/null
done
REPRISE_HOME=$PWD/host-1 ./reprise record --required --run failed -- ./program </dev/null >failed.stdout 2>/dev/null || true
sleep 3
./reprise checkpoint failed --interval 2
./reprise seal held --runs 'held-*'
./reprise pin pinned-{1..6} held
./reprise mark --failed marked-{1..6}
./reprise ls --json >groups.json
sleep 3
kill $! # the agent closes its lease while the stores run
wait $!
kill $(jobs -p)
wait
mkdir groups
mv store?/data/store? groups
tar --create --gzip --mtime 2024-01-01 --file groups.tar.gz --directory groups --exclude reserve store{1..6}
END
cp stdout {export,importer-3,forker,reader}.reprise {seal,dump,kept,groups}.json {stores,kept,spool,roles,groups}.tar.gz \
  {archived,spooled,failed}.stdout "$output_directory"
