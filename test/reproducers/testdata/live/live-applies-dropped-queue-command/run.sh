#!/bin/bash
# A request never reaches Redis. The script retries it after a timeout, and reads the key. With CONTROL=1 no request is dropped.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
# shellcheck source=../../lib/shell/live.sh
source "$LIBRARY/live.sh"
check_live_replay lpop 2 drop_request 'RPUSH jobs a b;LPOP jobs;LPOP jobs;LRANGE jobs 0 -1'
check_live_replay rpoplpush 2 drop_request 'RPUSH jobs a b;RPOPLPUSH jobs active;RPOPLPUSH jobs active;LRANGE jobs 0 -1'
check_live_replay append 2 drop_request 'APPEND log a;APPEND log b;APPEND log b;GET log'
check_live_replay xadd 2 drop_request 'XADD events * step 1;XADD events * step 2;XADD events * step 2;XLEN events'
report_live_replays
