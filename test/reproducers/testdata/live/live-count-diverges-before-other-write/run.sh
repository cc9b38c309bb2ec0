#!/bin/bash
# Redis applies a write whose reply is lost. A count and another write precede the read of its value. CONTROL=1 omits that write.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
# shellcheck source=../../lib/shell/delayed_write.sh
source "$LIBRARY/delayed_write.sh"
expiration='EXPIRE ports 1000;' copy='COPY vlan backup;'
[ "$CONTROL" = 1 ] && expiration='' copy=''
check_live_replay hash 0 "HSET ports eth0 up;HLEN ports;${expiration}HGETALL ports"
check_live_replay string 0 "SET vlan 100;${copy}GET vlan"
report_live_replays
