#!/bin/bash
# Hand a key from one shell to another under a lock. Usage: handover.sh writer|reader HOST/PORT
# The shell sends each request, and a child receives its reply.
set -eu
exec 3<>"/dev/tcp/$2" 9>>lock

send_command() {
	local word
	printf '*%d\r\n' "$#" >&3
	for word in "$@"; do
		printf '$%d\r\n%s\r\n' "${#word}" "$word" >&3
	done
}

if [ "$1" = writer ]; then
	flock 9
	: >locked
	send_command SET owner writer-1
	head -c 5 <&3 >/dev/null
	exec 9>&-
else
	until [ -e locked ]; do sleep 0.01; done
	flock 9
	send_command GET owner
	[ "$(read -r _ <&3 && read -r value <&3 && echo "$value")" = $'writer-1\r' ]
fi
