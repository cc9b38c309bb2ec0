# shellcheck shell=bash disable=SC1091
DEVICES_SCRIPT=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)/devices.py
. "$(dirname "${BASH_SOURCE[0]}")/../../oncall/lib/common.sh"

# start_device KIND starts an unrecorded devices.py and exports its port as DEVICE_PORT.
start_device() {
    DEVICE_PORT=$(get_free_port)
    export DEVICE_PORT
    "$PYTHON" "$DEVICES_SCRIPT" "$DEVICE_PORT" "$1" >"device-$DEVICE_PORT.out" 2>&1 &
    server_pids+=($!)
    wait_until nc -z 127.0.0.1 "$DEVICE_PORT"
}

# start_api_server starts an unrecorded api_server.py and exports its address as API_URL.
start_api_server() {
    local port
    port=$(get_free_port)
    export API_URL=http://127.0.0.1:$port
    "$PYTHON" "${DEVICES_SCRIPT%/*}/api_server.py" "$port" >api.out 2>&1 &
    server_pids+=($!)
    wait_until curl -s "$API_URL/health"
}
