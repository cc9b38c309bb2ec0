package ssh

import (
	"errors"
	"io"
	"iter"
	"runtime"

	"github.com/klauspost/compress/flate"
)

var errDecompression = errors.New("an SSH packet does not decompress")

// inflater decompresses one zlib stream, packet by packet. A packet can end within a byte,
// so the flate reader runs as a coroutine that is suspended whenever it lacks input.
type inflater struct {
	input  *suspendingReader
	resume func() ([]byte, bool)
}

// suspendingReader yields nil when it is empty.
type suspendingReader struct {
	rest  []byte
	yield func([]byte) bool
}

func (r *suspendingReader) ReadByte() (byte, error) {
	for len(r.rest) == 0 {
		if !r.yield(nil) {
			return 0, io.EOF
		}
	}
	value := r.rest[0]
	r.rest = r.rest[1:]
	return value, nil
}

func (r *suspendingReader) Read(buffer []byte) (size int, err error) {
	buffer[0], err = r.ReadByte()
	if err != nil {
		return 0, err
	}
	return 1, nil
}

func newInflater() *inflater {
	const zlibHeaderSize, bufferSize = 2, 32 << 10
	input := &suspendingReader{}
	resume, stop := iter.Pull(func(yield func([]byte) bool) {
		input.yield = yield
		buffer, reader := make([]byte, bufferSize), flate.NewReaderOpts(input, flate.WithPartialBlock())
		if _, err := io.ReadFull(input, buffer[:zlibHeaderSize]); err != nil {
			return
		}
		for size, err := reader.Read(buffer); err == nil && yield(buffer[:size]); {
			size, err = reader.Read(buffer)
		}
	})
	created := &inflater{input, resume}
	runtime.AddCleanup(created, func(stop func()) { stop() }, stop)
	return created
}

func (i *inflater) inflatePayload(compressed []byte) (payload []byte, err error) {
	defer runtime.KeepAlive(i)
	for i.input.rest = compressed; len(payload) <= maxPacketLength; {
		output, isRunning := i.resume()
		if !isRunning {
			break
		}
		if output == nil && len(payload) > 0 {
			return payload, nil
		} else if output == nil {
			break
		}
		payload = append(payload, output...)
	}
	return nil, errDecompression
}
