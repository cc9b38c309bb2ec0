#!/bin/sh
# Installs those of the named Debian packages that are missing. Without arguments it
# installs what the tests need, which packages.txt lists.
set -eu

if [ $# -eq 0 ]; then
	# shellcheck disable=SC2046 # One word per package.
	set -- $(sed 's/#.*//' "$(dirname "$0")/packages.txt")
fi
if ! command -v apt-get >/dev/null; then
	echo "This is not a Debian system. Make sure that it has the equivalents of: $*" >&2
	exit 0
fi

missing_packages=
for package in "$@"; do
	if [ "$(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null)" != installed ]; then
		missing_packages="$missing_packages $package"
	fi
done
[ -n "$missing_packages" ] || exit 0

if [ "$(id -u)" -ne 0 ]; then
	if ! command -v sudo >/dev/null; then
		echo "Install these packages as root, then try again:$missing_packages" >&2
		exit 1
	fi
	# shellcheck disable=SC2086 # One word per package.
	exec sudo "$0" $missing_packages
fi

# The tests start their own servers. Exit status 101 of policy-rc.d keeps dpkg from
# starting the packaged ones, and they are disabled below so that no reboot starts them.
policy=/usr/sbin/policy-rc.d
if [ ! -e "$policy" ]; then
	trap 'rm -f "$policy"' EXIT
	trap 'exit 130' INT TERM
	printf '#!/bin/sh\nexit 101\n' >"$policy"
	chmod +x "$policy"
fi
list_enabled_services() {
	ls /etc/systemd/system/multi-user.target.wants 2>/dev/null || true
}
previous_services=$(list_enabled_services)

echo "Installing:$missing_packages" >&2
export DEBIAN_FRONTEND=noninteractive
apt-get --quiet=2 update
# shellcheck disable=SC2086 # One word per package.
apt-get --quiet=2 --yes --no-install-recommends -o DPkg::Lock::Timeout=300 install $missing_packages

for service in $(list_enabled_services); do
	if ! echo "$previous_services" | grep --quiet --line-regexp --fixed-strings "$service"; then
		rm "/etc/systemd/system/multi-user.target.wants/$service"
	fi
done
