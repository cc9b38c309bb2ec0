# shellcheck shell=bash disable=SC1091
DEVICE_SCRIPT=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)/device.py
. "$(dirname "${BASH_SOURCE[0]}")/../../oncall/lib/common.sh"

# start_device NAME [RULES_JSON] starts an unrecorded device.py, and exports its command-line port as NAME and its address as NAME_URL.
start_device() {
    local cli_port http_port
    cli_port=$(get_free_port)
    http_port=$(get_free_port)
    "$PYTHON" "$DEVICE_SCRIPT" "$cli_port" "$http_port" "${2:-[]}" >"device-$cli_port.out" 2>&1 &
    server_pids+=($!)
    wait_until nc -z 127.0.0.1 "$cli_port"
    export "$1=$cli_port" "$1_URL=http://127.0.0.1:$http_port"
}

# record_race RUN COMMAND... records main.sh, which must fail, and COMMAND as the script other while main.sh reads the FIFO resume.
record_race() {
    local main_pid
    rm -f resume
    mkfifo resume
    record_script "$1" main bash main.sh "$1" &
    main_pid=$!
    exec 8>resume
    record_script "$1" other "${@:2}" 8>&- || fail_setup "other failed"
    exec 8>&-
    ! wait "$main_pid" || fail_setup "main exited with 0"
}
