#!/bin/bash
# Counts the lines of a saved configuration.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
file=$(mktemp)
trap 'rm -f "$file"' EXIT
if call_api "/backups/$key.gz" -o "$file"; then
	zcat "$file" | wc -l
fi
