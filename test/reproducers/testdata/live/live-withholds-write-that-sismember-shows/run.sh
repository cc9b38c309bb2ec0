#!/bin/bash
# A delayed SADD takes effect between two reads, and SISMEMBER shows it. With CONTROL=1 SMEMBERS shows it.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
# shellcheck source=../../lib/shell/delayed_write.sh
source "$LIBRARY/delayed_write.sh"
last_read='SISMEMBER vlans 100'
[ "$CONTROL" = 1 ] && last_read='SMEMBERS vlans'
check_live_replay set 1 "SADD vlans 100;EXISTS vlans;$last_read"
report_live_replays
