#!/bin/sh
# Starts no node: a new host has no configuration, and stores must restart one at a time.
set -e
# dpkg passes an action, and rpm the number of installed versions.
case $1 in
configure | [1-9]*) ;;
*) exit 0 ;;
esac
if [ -d /run/systemd/system ]; then
	systemd-sysusers reprise.conf
	systemd-tmpfiles --create reprise.conf
	systemctl daemon-reload
fi
