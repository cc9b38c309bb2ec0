package http2

import (
	"encoding/binary"
	"fmt"
	"net/http"

	"golang.org/x/net/http2/hpack"
)

// Preface starts the client's side of an HTTP/2 connection.
const Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// Frame types, error codes and flags of RFC 9113.
const (
	frameData         = 0
	frameHeaders      = 1
	frameResetStream  = 3
	framePushPromise  = 5
	frameGoAway       = 7
	frameContinuation = 9

	codeRefusedStream = 7

	flagEndStream  = 0x01
	flagEndHeaders = 0x04
	flagPadded     = 0x08
	flagPriority   = 0x20

	streamIDMask    = 1<<31 - 1
	frameHeaderSize = 9
	prioritySize    = 5
	streamIDSize    = 4
)

// Limits of HPACK decoding. The peers negotiate the table size, which starts at defaultTableSize.
const (
	defaultTableSize   = 4096
	maxTableSize       = 1 << 20
	maxHeaderValueSize = 64 << 10
	maxHeaderBlockSize = 1 << 20
)

// frame is an HTTP/2 frame without its padding and priority. http2.Framer is not used
// because it reads from a blocking source and links the whole client and server.
type frame struct {
	payload     []byte
	size        int // with the header
	streamID    uint32
	kind, flags byte
}

// getFirstWord returns the error code of RST_STREAM, or the last stream ID of GOAWAY with its reserved bit.
func (f *frame) getFirstWord() uint32 { return binary.BigEndian.Uint32(f.payload) }

// parseFrame returns a frame of size 0 if content does not hold a whole one.
func parseFrame(content []byte) (frame, error) {
	if len(content) < frameHeaderSize {
		return frame{}, nil
	}
	size := frameHeaderSize + int(binary.BigEndian.Uint32(content)>>8)
	if len(content) < size {
		return frame{}, nil
	}
	parsed := frame{payload: content[frameHeaderSize:size], size: size, kind: content[3], flags: content[4],
		streamID: binary.BigEndian.Uint32(content[5:]) & streamIDMask}
	if (parsed.kind == frameResetStream || parsed.kind == frameGoAway) && len(parsed.payload) < 4 {
		return frame{}, fmt.Errorf("an HTTP/2 frame of type %d has only %d bytes", parsed.kind, len(parsed.payload))
	}
	prefixSize, paddingSize := 0, 0
	if (parsed.kind == frameData || parsed.kind == frameHeaders || parsed.kind == framePushPromise) && parsed.flags&flagPadded != 0 && len(parsed.payload) > 0 {
		prefixSize, paddingSize = 1, int(parsed.payload[0])
	}
	if parsed.kind == frameHeaders && parsed.flags&flagPriority != 0 {
		prefixSize += prioritySize
	} else if parsed.kind == framePushPromise {
		prefixSize += streamIDSize
	}
	if prefixSize+paddingSize > len(parsed.payload) {
		return frame{}, fmt.Errorf("an HTTP/2 frame of %d bytes has %d bytes of padding and priority", len(parsed.payload), prefixSize+paddingSize)
	}
	parsed.payload = parsed.payload[prefixSize : len(parsed.payload)-paddingSize]
	return parsed, nil
}

// headerBlock is a decoded header block.
type headerBlock struct {
	// fields includes the pseudo-header fields, such as ":path".
	fields                    http.Header
	size                      int
	endsStream, isPushPromise bool
}

// headerDecoder holds the HPACK state of one direction.
type headerDecoder struct {
	decoder *hpack.Decoder
	block   headerBlock
}

func newHeaderDecoder() *headerDecoder {
	d := &headerDecoder{block: headerBlock{fields: http.Header{}}}
	d.decoder = hpack.NewDecoder(defaultTableSize, func(field hpack.HeaderField) {
		if d.block.size += int(field.Size()); d.block.size <= maxHeaderBlockSize {
			d.block.fields.Add(field.Name, field.Value)
		}
	})
	d.decoder.SetAllowedMaxDynamicTableSize(maxTableSize)
	d.decoder.SetMaxStringLength(maxHeaderValueSize)
	return d
}

// addFrame returns the header block that the frame completes, or nil.
func (d *headerDecoder) addFrame(next *frame) (*headerBlock, error) {
	if next.kind != frameHeaders && next.kind != framePushPromise && next.kind != frameContinuation {
		return nil, nil
	}
	fragment := next.payload
	if next.kind != frameContinuation {
		d.block = headerBlock{fields: http.Header{}, endsStream: next.flags&flagEndStream != 0, isPushPromise: next.kind == framePushPromise}
		fragment = d.applySizeUpdate(fragment)
	}
	_, err := d.decoder.Write(fragment)
	if d.block.size > maxHeaderBlockSize {
		err = fmt.Errorf("it exceeds %d bytes", maxHeaderBlockSize)
	}
	if err == nil && next.flags&flagEndHeaders == 0 {
		return nil, nil
	}
	if err == nil {
		err = d.decoder.Close()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid HTTP/2 header block on stream %d: %w", next.streamID, err)
	}
	return &d.block, nil
}

// applySizeUpdate applies a dynamic table size update at the start of a block, and returns the rest.
// RFC 7541 allows two there, and package hpack rejects the second unless the table is empty.
func (d *headerDecoder) applySizeUpdate(block []byte) []byte {
	const updatePattern, prefixMask = 0x20, 0x1f
	if len(block) == 0 || block[0]&^prefixMask != updatePattern {
		return block
	}
	tableSize, rest := uint64(block[0]&prefixMask), block[1:]
	if tableSize == prefixMask {
		excess, size := binary.Uvarint(rest)
		if size <= 0 || excess > maxTableSize-prefixMask {
			return block
		}
		tableSize, rest = tableSize+excess, rest[size:]
	}
	d.decoder.SetMaxDynamicTableSize(uint32(tableSize))
	return rest
}

// FindFirstPath returns the path of the first request in the frames that follow the Preface.
// isDecided is false if it needs more bytes.
func FindFirstPath(frames []byte) (path string, isDecided bool) {
	headers := newHeaderDecoder()
	for {
		next, err := parseFrame(frames)
		if next.size == 0 {
			return "", err != nil
		}
		if block, err := headers.addFrame(&next); err != nil {
			return "", true
		} else if block != nil {
			return block.fields.Get(":path"), true
		}
		frames = frames[next.size:]
	}
}
