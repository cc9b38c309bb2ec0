#!/bin/sh
# Stops the nodes on removal, but not on an upgrade. Configuration and recordings stay.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl stop reprise-agent.service reprise-worker.service
	systemctl stop 'reprise-store@*.service'
	systemctl disable reprise-agent.service reprise-worker.service reprise-store@.service
fi
