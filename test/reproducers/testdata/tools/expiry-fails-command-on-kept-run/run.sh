#!/bin/sh
# Exit status: 1 if the bug shows, 0 if the result is correct, 2 if the set-up failed. CONTROL=1 omits the trigger.
directory=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$directory/../../stores/lib" exec /usr/bin/python3 "$directory/scenario.py"
