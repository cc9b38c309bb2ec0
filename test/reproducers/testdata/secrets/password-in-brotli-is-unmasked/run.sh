#!/bin/bash
# A script prints a password that it got in a response with Brotli encoding. CONTROL=1 uses gzip.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
encoding=br
[ "$CONTROL" = 1 ] && encoding=gzip
cat >server.js <<'END'
const [port, encoding] = process.argv.slice(2), zlib = require("zlib");
const body = JSON.stringify({password: "Zq81xKp40vTm", description: "uplink ".repeat(100)});
require("http").createServer((_, response) => {
    response.writeHead(200, {"Content-Type": "application/json", "Content-Encoding": encoding});
    response.end(encoding == "br" ? zlib.brotliCompressSync(body) : zlib.gzipSync(body));
}).listen(port, "127.0.0.1");
END
port=$(get_free_port)
node server.js "$port" "$encoding" &
background_pids+=($!)
wait_for_port "$port"
record_script job client node -e "fetch('http://127.0.0.1:$port/').then(reply => reply.json()).then(body => console.log('got', Object.values(body)[0]))" || fail_setup "the client failed"
"$REPRISE" logs job >output || fail_setup "reprise logs"
echo "expected: got ***; actual: $(grep -o 'got .*' output)"
! grep -q Zq81xKp40vTm output
