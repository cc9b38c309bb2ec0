# Subshells, command and process substitution, a here-document and a temporary file.
report=$(mktemp)
trap 'rm -f "$report"' EXIT
(cd / && echo "subshell $BASHPID of $$: $RANDOM") >"$report"
cat <<END >>"$report"
nested $(echo "$(date +%N)-$SRANDOM")
END
diff <(echo "mtu $RANDOM") <(echo "mtu 90000") >>"$report"
echo "diff status $?" >&2
cat "$report"
