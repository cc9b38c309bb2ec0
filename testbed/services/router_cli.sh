# The forced command of the test sshd: a router's command line, with random counters.
run_command() {
    case $1 in
    exit) exit 0 ;;
    show*) printf '%s: %d packets, %d errors\n' "${1#show }" "$SRANDOM" $((SRANDOM % 10)) ;;
    esac
}

if [[ -n ${SSH_ORIGINAL_COMMAND:-} ]]; then
    run_command "$SSH_ORIGINAL_COMMAND"
    exit
fi
# Echo as a router does, when a command is read and not when it is typed.
stty -echo
while printf 'router1#' && read -r line; do
    printf '%s\n' "$line"
    run_command "$line"
done
