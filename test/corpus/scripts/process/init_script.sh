# An init script finds its daemon by the path of the executable.
set -e
[ "$(id -u)" = 0 ] || unshare --user true || exit 0
cp /bin/sleep daemon
./daemon 60 &
until pidof "$PWD/daemon"; do sleep 0.02; done
echo $! >daemon.pid
/sbin/start-stop-daemon --stop --pidfile daemon.pid --exec "$PWD/daemon"
