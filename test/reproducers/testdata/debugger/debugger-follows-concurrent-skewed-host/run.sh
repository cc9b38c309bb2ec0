#!/bin/sh
# The skewed third host runs a script during the whole run. With CONTROL=1 its clock is correct.
# The bug shows if the reader follows the writer by less than the offset, which must be below the delay.
CLOCK_OFFSET=-0.8 UPLINK_DELAY=1 CONCURRENT_THIRD_HOST=1 exec sh "$(dirname "$0")/../debugger-follows-skewed-third-host/run.sh"
