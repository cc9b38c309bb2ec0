package indexfile

import (
	"bytes"
	"encoding/gob"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxDecompressedSize bounds the memory that a block can claim.
const maxDecompressedSize = 2 << 30

var getCompressor = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true))
})

var getDecompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecompressedSize))
})

// WriteCompressed appends a block that is one zstd frame.
func (f *BlockFile) WriteCompressed(content []byte) (BlockLocation, error) {
	compressor, err := getCompressor()
	if err != nil {
		return BlockLocation{}, err
	}
	return f.writeBlock(compressor.EncodeAll(content, nil))
}

// Decompress takes a block of WriteCompressed.
func Decompress(block []byte) ([]byte, error) {
	decompressor, err := getDecompressor()
	if err != nil {
		return nil, err
	}
	return decompressor.DecodeAll(block, nil)
}

// WriteValue appends a compressed gob.
func (f *BlockFile) WriteValue(value any) (BlockLocation, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
		return BlockLocation{}, err
	}
	return f.WriteCompressed(encoded.Bytes())
}

// DecodeValue takes a block of WriteValue.
func DecodeValue(block []byte, value any) error {
	content, err := Decompress(block)
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(content)).Decode(value)
}
