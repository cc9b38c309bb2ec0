# programs: nscd
# The second lookup of a name would read nscd's cache through a mapping. Only this mount namespace has the daemon.
date +%N
[ "$(id -u)" = 0 ] || exit 0
exec unshare --mount bash -ec '
mount -t tmpfs none /run
mkdir /run/nscd
printf "enable-cache hosts yes\nshared hosts yes\npersistent hosts no\n" >nscd.conf
nscd --foreground --config-file "$PWD/nscd.conf" &
until [ -S /run/nscd/socket ]; do sleep 0.02; done
python3 -c "import socket; print([socket.gethostbyname_ex(\"localhost\") for _ in range(3)])"
kill -KILL $!'
