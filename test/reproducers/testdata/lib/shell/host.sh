# shellcheck shell=bash disable=SC2034,SC2154 # Variables are shared with the scripts that source this file.
# Shared setup. It needs root, and executes the calling test again in new mount, network, UTS and PID namespaces.
# There /etc is an overlay with the users operator1 and operator2, and a local cluster runs as root with the home /etc/reprise.
set -u
CONTROL=${CONTROL:-0}
PYTHON=/usr/bin/python3
# The kernel counts processes and descriptors in flight by user ID, so concurrent tests use different IDs.
OPERATOR_UID=${OPERATOR_UID:-$((10000000 + 2 * $$))}
export PATH=/usr/sbin:/usr/bin:/sbin:/bin

fail_setup() { echo "setup failed: $*"; exit 2; }

if [ "${IS_IN_TEST_NAMESPACE:-0}" != 1 ]; then
	[ -x "${REPRISE:-}" ] || fail_setup "REPRISE must name the binary"
	unshare --mount --net --uts true || fail_setup "unshare needs root"
	work_directory=$(mktemp -d) || fail_setup mktemp
	trap 'rm -rf "$work_directory"' EXIT
	IS_IN_TEST_NAMESPACE=1 WORK_DIRECTORY=$work_directory unshare --mount --net --uts --pid --kill-child --mount-proc setsid "$0" "$@"
	exit $?
fi

stop_cluster() {
	[ "$(type -t stop_test_processes)" = function ] && stop_test_processes
	[ -n "${agent_pid:-}" ] && kill -CONT "$agent_pid" 2>/dev/null
	"$REPRISE" cluster down >/dev/null 2>&1
}

# Mounts WORK_DIRECTORY at /mnt, so that every user can reach it, and changes to /mnt/work.
# shellcheck disable=SC2015,SC2153 # Any failed step fails the setup. WORK_DIRECTORY is in the environment.
prepare_host() {
	local user_name user_id=$OPERATOR_UID
	chmod 755 "$WORK_DIRECTORY" && mkdir "$WORK_DIRECTORY"/{bin,work,tmp} && chmod 1777 "$WORK_DIRECTORY/tmp" &&
		chmod 777 "$WORK_DIRECTORY/work" && cp "$REPRISE" "$WORK_DIRECTORY/bin/reprise" || fail_setup "work directory"
	mount --bind "$WORK_DIRECTORY" /mnt && mount -t tmpfs -o mode=755 tmpfs /run && mount -t tmpfs -o size=2g tmpfs /dev/shm &&
		mkdir /run/etc-upper /run/etc-work &&
		mount -t overlay -o lowerdir=/etc,upperdir=/run/etc-upper,workdir=/run/etc-work overlay /etc || fail_setup mount
	ip link set lo up && hostname localhost || fail_setup "loopback interface"
	for user_name in operator1 operator2; do
		echo "$user_name:x:$user_id:$user_id::/mnt/work:/bin/sh" >>/etc/passwd
		echo "$user_name:x:$user_id:" >>/etc/group
		echo "$user_name:*:19000:0:99999:7:::" >>/etc/shadow
		user_id=$((user_id + 1))
	done
	write_sudoers 'operator1 ALL=(ALL:ALL) NOPASSWD: ALL'
	mkdir -p /mnt/home /etc/reprise && mount --bind /mnt/home /etc/reprise || fail_setup "mount /etc/reprise"
	REPRISE=/mnt/bin/reprise
	unset REPRISE_HOME REPRISE_RUN
	export TMPDIR=/mnt/tmp
	cd /mnt/work || fail_setup cd
}

write_sudoers() {
	printf '%s\n' 'Defaults env_reset, !syslog, !mail_no_user, secure_path="/usr/sbin:/usr/bin:/sbin:/bin"' 'root ALL=(ALL:ALL) ALL' "$@" >/etc/sudoers
	chmod 440 /etc/sudoers
}

# Each argument is a further line of reprise.toml.
start_cluster() {
	printf '%s\n' 'version = 1' 'data_directory = "/mnt/data"' 'cache_directory = "/mnt/cache"' '[local]' 'first_port = 7400' '[agent]' 'admission_timeout = "1m"' 'scan_timeout = "1m"' "$@" >/etc/reprise/reprise.toml
	trap stop_cluster EXIT
	"$REPRISE" cluster up >/mnt/cluster.log 2>&1 || fail_setup "cluster up: $(cat /mnt/cluster.log)"
	agent_pid=$("$REPRISE" cluster status | awk '$1 == "agent" {print $3}')
	run_as_operator "$REPRISE" record --required --run setup -- true || fail_setup "operator1 cannot record"
}

run_as_operator() { setpriv --reuid="$OPERATOR_UID" --regid="$OPERATOR_UID" --clear-groups "$@"; }

# Exits with 0 if the two arguments are equal, and otherwise with 1.
report_result() {
	echo "expected: $1; actual: $2"
	[ "$1" = "$2" ] && exit 0
	exit 1
}
