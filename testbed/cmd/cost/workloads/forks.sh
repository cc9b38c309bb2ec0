#!/bin/bash
# Prints the nanoseconds per iteration of a loop with a subshell, a pipeline and two programs.
iteration_count=150
start=$EPOCHREALTIME
for ((index = 0; index < iteration_count; index++)); do
    name=$(echo "interface eth$index up" | cut -d ' ' -f 2)
    [[ $(/bin/echo "$name") == "eth$index" ]] || exit 1
done
echo $(((${EPOCHREALTIME/./} - ${start/./}) * 1000 / iteration_count))
