#!/bin/bash
# Redis applies a write whose reply is lost. The script then reads the size of the key, and its content. With CONTROL=1 no reply is lost.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
# shellcheck source=../../lib/shell/live.sh
source "$LIBRARY/live.sh"
check_live_replay set 1 drop_reply 'SADD vlans 100;SCARD vlans;SMEMBERS vlans'
check_live_replay hash 1 drop_reply 'HSET ports eth0 up;HLEN ports;HGET ports eth0'
report_live_replays
