package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"reflect"

	"github.com/klauspost/compress/zstd"
)

const (
	// flushSize is the amount from which an encoder with an output passes its content on.
	flushSize = 1 << 20
	// maxLargeSize bounds the memory that a damaged snapshot can claim.
	maxLargeSize = 8 << 30
)

func (c *Codec) encodeSchema(root any, nestedSchema uint64) []byte {
	return binary.LittleEndian.AppendUint64(nil, c.HashSchema(reflect.TypeOf(root))+nestedSchema)
}

// EncodeWithSchema is Encode for a large snapshot that another program may read. It is compressed as it is produced, and starts with
// the HashSchema of root plus nestedSchema, which covers the snapshots that the graph holds as bytes.
func (c *Codec) EncodeWithSchema(ctx context.Context, root any, nestedSchema uint64) ([]byte, error) {
	output := bytes.NewBuffer(c.encodeSchema(root, nestedSchema))
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(flushSize))
	if err != nil {
		return nil, err
	}
	e := encoder{Codec: c, output: compressor, ctx: ctx}
	e.encodeRoot(root)
	e.flushContent()
	if err := cmp.Or(e.err, compressor.Close()); err != nil {
		return nil, err
	}
	return output.Bytes(), nil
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
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxLargeSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	content, err = decompressor.DecodeAll(content, nil)
	if err != nil {
		return err
	}
	return c.Decode(content, root)
}
