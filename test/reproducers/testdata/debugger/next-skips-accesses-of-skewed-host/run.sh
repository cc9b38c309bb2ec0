#!/bin/sh
directory=$(cd "$(dirname "$0")" && pwd)
exec "$directory/../../lib/hosts/isolate.sh" "$directory/scenario.py"
