#!/bin/sh
# Stops the nodes on removal, but not on an upgrade. Configuration and recordings stay.
set -e
# dpkg passes an action, and rpm the number of versions that remain.
case $1 in
remove | 0) ;;
*) exit 0 ;;
esac
/usr/bin/reprise rollout cron --undo # cron cannot start a job whose SHELL is gone
if [ -d /run/systemd/system ]; then
	systemctl stop reprise-agent.service reprise-worker.service
	systemctl stop 'reprise-store@*.service'
	systemctl disable reprise-agent.service reprise-worker.service reprise-store@.service
fi
