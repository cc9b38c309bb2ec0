printf '%s\n' router1 "$RANDOM" | wc -c
