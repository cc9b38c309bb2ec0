# Programs in a chroot that has neither /proc nor the ring, and whose files the agent does not find by their paths.
set -e
[ "$(id -u)" = 0 ] || exit 0
mkdir root
# shellcheck disable=SC2046
cp --parents --dereference /bin/sh /bin/date $(ldd /bin/sh /bin/date | grep -o '/lib[^ ]*' | sort -u) root
chroot root /bin/sh -c '/bin/date +%N; echo "$(/bin/date +%N)"'
