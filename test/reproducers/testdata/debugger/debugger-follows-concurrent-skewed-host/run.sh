#!/bin/sh
# The skewed third host runs a script during the whole run. With CONTROL=1 its clock is correct.
CONCURRENT_THIRD_HOST=1 exec sh "$(dirname "$0")/../debugger-follows-skewed-third-host/run.sh"
