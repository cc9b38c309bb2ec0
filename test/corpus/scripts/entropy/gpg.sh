# GnuPG mixes rdtsc and rdrand into its keys. Its agent is a daemon.
set -e
trap 'gpgconf --kill all' EXIT
run_gpg() { gpg --batch --quiet --pinentry-mode loopback --passphrase '' "$@"; }
run_gpg --quick-generate-key operator@example.com future-default 2>/dev/null
echo "backup $EPOCHREALTIME" | run_gpg --armor --sign --encrypt --recipient operator@example.com | tee message.asc
run_gpg --decrypt message.asc
