#!/bin/bash
# Saves an interface's configuration in the API.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
configuration=$(ask_router "show running-config interface Gi0/$key")
gzip <<<"$configuration" | call_api "/backups/$key.gz" -X PUT --data-binary @-
sha256sum <<<"$configuration"
