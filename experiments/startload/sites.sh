#!/bin/bash
# Runs a command in the first of three sites, 30, 60 and 80 ms apart. They are the network namespaces site1 to site3, in
# each of which delayproxy (on the PATH) serves the ports of the other sites' stores.
# Usage: sites.sh startload -sites -home DIRECTORY
set -euo pipefail
if [[ -z ${HAS_OWN_NETWORK:-} ]]; then
    HAS_OWN_NETWORK=1 exec unshare --net --mount "$0" "$@"
fi
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
ip link add switch up type bridge
round_trips=([3]=30 [4]=60 [5]=80) proxy_pids=() # by the sum of the sites' numbers
trap 'kill "${proxy_pids[@]}"' EXIT
for site in 1 2 3; do
    ip netns add "site$site"
    ip link add "port$site" up master switch type veth peer name eth0 netns "site$site"
    ip -n "site$site" address add "10.89.0.$site/24" dev eth0
    ip -n "site$site" link set eth0 up
    ip -n "site$site" link set lo up
    for other in $((site % 3 + 1)) $(((site + 1) % 3 + 1)); do
        routes=()
        for port in $(seq $((17400 + other)) 3 17412); do
            routes+=("127.0.0.1:$port=10.89.0.$other:$port")
        done
        nsenter --net="/run/netns/site$site" delayproxy -round-trip "${round_trips[site + other]}ms" "${routes[@]}" &
        proxy_pids+=($!)
    done
done
nsenter --net=/run/netns/site1 "$@"
