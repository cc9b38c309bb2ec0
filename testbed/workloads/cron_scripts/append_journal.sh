#!/bin/bash
# Appends a line to this host's journal, and shows its end.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
journal=/run/lock/journal
flock "$journal.lock" sh -c "echo '$JOB_ID $key' >>$journal; tail -n 2 $journal"
