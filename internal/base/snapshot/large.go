package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"reflect"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// A large snapshot is its schema and its decompressed size, in 8 bytes each, and then zstd frames.

const (
	// flushSize is the amount from which an encoder with an output passes its content on.
	flushSize = 1 << 20
	// frameSize bytes are compressed by one goroutine.
	frameSize = 4 * flushSize
	// maxLargeSize bounds the memory that a damaged snapshot can claim.
	maxLargeSize = 8 << 30
	// largeVersion is added to the schema.
	largeVersion = 1
)

func (c *Codec) encodeSchema(root any, nestedSchema uint64) []byte {
	return binary.LittleEndian.AppendUint64(nil, c.HashSchema(reflect.TypeOf(root))+nestedSchema+largeVersion)
}

var getCompressor = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(flushSize))
})

// frameWriter compresses on all cores, while the encoder goes on.
type frameWriter struct {
	compressor *zstd.Encoder
	tasks      errgroup.Group
	buffers    sync.Pool
	content    *bytes.Buffer
	frames     []*[]byte
	size       int
}

// Write implements io.Writer.
func (w *frameWriter) Write(content []byte) (int, error) {
	for remaining := content; len(remaining) > 0; {
		size, _ := w.content.Write(remaining[:min(len(remaining), frameSize-w.content.Len())])
		if remaining = remaining[size:]; w.content.Len() == frameSize {
			w.startFrame()
		}
	}
	return len(content), nil
}

func (w *frameWriter) startFrame() {
	content, frame := w.content, new([]byte)
	w.content, _ = w.buffers.Get().(*bytes.Buffer)
	w.frames, w.size = append(w.frames, frame), w.size+content.Len()
	w.tasks.Go(func() error {
		*frame = w.compressor.EncodeAll(content.Bytes(), make([]byte, 0, content.Len()/2))
		content.Reset()
		w.buffers.Put(content)
		return nil
	})
}

// finishFrames returns the snapshot that starts with schema.
func (w *frameWriter) finishFrames(schema []byte) []byte {
	w.startFrame()
	_ = w.tasks.Wait() // nothing can fail
	parts := [][]byte{binary.LittleEndian.AppendUint64(schema, uint64(w.size))}
	for _, frame := range w.frames {
		parts = append(parts, *frame)
	}
	return bytes.Join(parts, nil)
}

// EncodeWithSchema is Encode for a large snapshot that another program may read. It is compressed as it is produced, and starts with
// the HashSchema of root plus nestedSchema, which covers the snapshots that the graph holds as bytes.
func (c *Codec) EncodeWithSchema(ctx context.Context, root any, nestedSchema uint64) ([]byte, error) {
	compressor, err := getCompressor()
	if err != nil {
		return nil, err
	}
	output := &frameWriter{compressor: compressor, content: new(bytes.Buffer)}
	output.buffers.New = func() any { return new(bytes.Buffer) }
	output.tasks.SetLimit(runtime.GOMAXPROCS(0))
	e := encoder{Codec: c, output: output, ctx: ctx}
	e.encodeRoot(root)
	if e.flushContent(); e.err != nil {
		return nil, e.err
	}
	return output.finishFrames(c.encodeSchema(root, nestedSchema)), nil
}

func (e *encoder) flushContent() {
	_, err := e.output.Write(e.content)
	e.content, e.err = e.content[:0], cmp.Or(e.err, err, e.ctx.Err())
}

// DecodeWithSchema is Decode for a result of EncodeWithSchema.
func (c *Codec) DecodeWithSchema(content []byte, root any, nestedSchema uint64) error {
	content, hasSchema := bytes.CutPrefix(content, c.encodeSchema(root, nestedSchema))
	if !hasSchema {
		return ErrOtherSchema
	}
	const sizeLength, copyMargin = 8, 64
	if len(content) < sizeLength || binary.LittleEndian.Uint64(content) > maxLargeSize {
		return ErrMalformed
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxLargeSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	// Without that capacity, each frame would copy the earlier ones.
	buffer := make([]byte, 0, binary.LittleEndian.Uint64(content)+copyMargin)
	content, err = decompressor.DecodeAll(content[sizeLength:], buffer)
	if err != nil {
		return err
	}
	return c.Decode(content, root)
}
