# A five-stage pipeline, and a writer that SIGPIPE ends.
for index in {1..40}; do echo "port$((RANDOM % 8)) $index"; done | grep -v port0 | cut -d' ' -f1 | sort | uniq -c
yes "$(date +%s%N)" | head -n 2
echo "pipeline statuses: ${PIPESTATUS[*]}"
