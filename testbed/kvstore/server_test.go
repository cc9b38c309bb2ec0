package kvstore

import (
	"bytes"
	"testing"

	"github.com/tidwall/redcon"
)

// Whatever its arguments, every request gets exactly one well-formed reply.
// Package services compares the replies with those of redis-server.
func FuzzHandleRequest(f *testing.F) {
	f.Add([]byte("SET k v PX 10\nGET k\nINCR k\nSET k v EX"))
	f.Add([]byte("RPUSH k a b\nLRANGE k -9 9\nLPOP k\nFLUSHALL\nLPOP k"))
	f.Add([]byte("EXEC\nWATCH k\nMULTI\nINCRBY k 5\nUNKNOWN\nGET\nEXEC"))
	f.Fuzz(func(t *testing.T, requests []byte) {
		connection := client{database: newDatabase()}
		for line := range bytes.Lines(requests) {
			arguments := bytes.Fields(line)
			if len(arguments) == 0 {
				continue
			}
			reply := connection.handleRequest(nil, arguments)
			if size, _ := redcon.ReadNextRESP(reply); size == 0 || size != len(reply) {
				t.Fatalf("%q returned %q, expected one RESP value", line, reply)
			}
		}
	})
}
