#!/bin/bash
# Exits with 1 if the bug shows, 0 if the result is right, and 2 if the set-up failed. CONTROL=1 omits the trigger.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../replay/lib/common.sh"
# shellcheck source=/dev/null
. "$LIBRARY/order.sh"

check_order size '
print_first()
os.write(os.open("shared_file", os.O_WRONLY), b"x")' '
wait_until(lambda: os.path.getsize("shared_file") + sum(os.path.exists(str(index)) for index in range(5 if CONTROL else 20)))
print_second()'
report_order
