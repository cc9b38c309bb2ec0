# programs: bwrap
# A loop of pipelines in a container that hides the agent's socket.
set -e
bwrap --unshare-all --ro-bind /usr /usr --symlink usr/lib /lib --symlink usr/lib64 /lib64 --dev /dev \
	/usr/bin/bash -ec 'for _ in {1..10}; do /usr/bin/openssl rand -hex 8 | /usr/bin/sort; done'
