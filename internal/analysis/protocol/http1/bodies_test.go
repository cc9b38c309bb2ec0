package http1

import (
	"slices"
	"testing"
)

func FuzzBodyScanner(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\na"), []byte("b\r\n1\r\nc\r\n0\r\n\r\n"))
	f.Add([]byte("POST /?a=%20 HTTP/1.1\r\nContent-Len"), []byte("gth: 2\r\n\r\nab"))
	f.Add([]byte("HTTP/1.1 100 Continue\r\n"), []byte("\r\nHTTP/1.1 101 Upgrade\r\n\r\n"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var scanner BodyScanner
		for _, body := range slices.Concat(scanner.AddBytes(first), scanner.AddBytes(second), scanner.FlushBody()) {
			if !slices.IsSorted(append(body.ChunkEnds, len(body.Content))) {
				t.Errorf("ChunkEnds is %v for a body of %d bytes", body.ChunkEnds, len(body.Content))
			}
		}
	})
}
