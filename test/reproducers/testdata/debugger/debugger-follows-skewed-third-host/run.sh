#!/bin/sh
directory=$(dirname "$(readlink -f "$0")")
exec "${LIBRARY_DIRECTORY:-$directory/../../lib}/hosts/isolate.sh" "$directory/scenario.py"
