package main

import (
	"bytes"
	"context"
	"crypto/rand"
	encoding "encoding/binary"
	"encoding/json"
	"io"
	"sync"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/storage/quorum"
)

// newRewriter returns a function that gives a header the run's name, a new script ID and the present time,
// in the same number of bytes.
func (s *sample) newRewriter(name string) func(header []byte) []byte {
	id := s.script.ID
	_, _ = rand.Read(id[:])
	for index, original := range s.script.ID { // JSON has each byte in decimal
		switch {
		case original >= 100:
			id[index] = 100 + id[index]%156
		case original >= 10:
			id[index] = 10 + id[index]%90
		default:
			id[index] %= 10
		}
	}
	originalText, _ := json.Marshal(s.script.ID)
	text, _ := json.Marshal(id)
	// The start keeps the digits of its fraction of a second.
	shift := time.Since(s.script.StartTime).Round(time.Second)
	originalTime, _ := json.Marshal(s.script.StartTime)
	startTime, _ := json.Marshal(s.script.StartTime.Add(shift))
	return func(header []byte) []byte {
		header = bytes.ReplaceAll(header, originalTime, startTime)
		offset := 1
		if header[0] == segment.TemplatedVersion {
			offset += len(quorum.Hash{}) + 1
		}
		_, size := encoding.Uvarint(header[offset:])
		flushTime := header[offset+size:]
		encoding.LittleEndian.PutUint64(flushTime, encoding.LittleEndian.Uint64(flushTime)+uint64(shift))
		header = bytes.ReplaceAll(header, []byte(s.script.Run), []byte(name))
		return bytes.ReplaceAll(bytes.ReplaceAll(header, originalText, text), s.script.ID[:], id[:])
	}
}

// newBlobSource serves the groups that lack a blob of the sample.
func newBlobSource(ctx context.Context, client *quorum.Client, hash quorum.Hash) quorum.Content {
	readBlob := sync.OnceValues(func() ([]byte, error) {
		var content bytes.Buffer
		err := client.ReadBlob(ctx, hash, &content)
		return content.Bytes(), err
	})
	return func() (io.ReadCloser, error) {
		content, err := readBlob()
		return io.NopCloser(bytes.NewReader(content)), err
	}
}
