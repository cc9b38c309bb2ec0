package object

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// Encoder appends varints and length-prefixed byte strings to Buffer.
type Encoder struct{ Buffer []byte }

// PutUint appends a varint.
func (e *Encoder) PutUint(value uint64) { e.Buffer = binary.AppendUvarint(e.Buffer, value) }

// PutBool appends 0 or 1.
func (e *Encoder) PutBool(value bool) {
	if value {
		e.PutUint(1)
	} else {
		e.PutUint(0)
	}
}

// PutBytes appends a length and the bytes.
func (e *Encoder) PutBytes(value []byte) {
	e.PutUint(uint64(len(value)))
	e.Buffer = append(e.Buffer, value...)
}

// PutString appends a length and the bytes.
func (e *Encoder) PutString(value string) {
	e.PutUint(uint64(len(value)))
	e.Buffer = append(e.Buffer, value...)
}

// PutKey appends a key.
func (e *Encoder) PutKey(key Key) { e.Buffer = appendKey(e.Buffer, key) }

func appendKey(buffer []byte, key Key) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(len(key.Run))), key.Run...)
	buffer = binary.AppendUvarint(buffer, uint64(key.Kind))
	buffer = append(binary.AppendUvarint(buffer, uint64(len(key.Name))), key.Name...)
	return binary.AppendUvarint(buffer, key.Generation)
}

// PutPosition appends a position. Its encoding has a fixed size.
func (e *Encoder) PutPosition(position Position) {
	e.Buffer = binary.LittleEndian.AppendUint64(e.Buffer, position.Length)
	e.Buffer = binary.LittleEndian.AppendUint64(e.Buffer, position.Size)
	e.Buffer = append(e.Buffer, position.Head[:]...)
	e.PutBool(position.IsFinal)
}

// PutInfo appends a key and a position.
func (e *Encoder) PutInfo(info Info) {
	e.PutKey(info.Key)
	e.PutPosition(info.Position)
}

// Decoder reads what an Encoder wrote. After the first error it returns zero values.
type Decoder struct {
	Buffer []byte // the bytes not yet read
	Err    error
}

var errTruncated = errors.New("truncated field")

func (d *Decoder) takeBytes(size uint64) []byte {
	if d.Err != nil || size > uint64(len(d.Buffer)) {
		d.Buffer, d.Err = nil, errTruncated
		return nil
	}
	value := d.Buffer[:size:size]
	d.Buffer = d.Buffer[size:]
	return value
}

// GetUint reads a varint.
func (d *Decoder) GetUint() uint64 {
	value, size := binary.Uvarint(d.Buffer)
	if size <= 0 {
		d.Buffer, d.Err = nil, errTruncated
		return 0
	}
	d.Buffer = d.Buffer[size:]
	return value
}

// GetBool reads a boolean.
func (d *Decoder) GetBool() bool { return d.GetUint() != 0 }

// GetBytes reads a byte string, which aliases Buffer.
func (d *Decoder) GetBytes() []byte { return d.takeBytes(d.GetUint()) }

// GetString reads a string.
func (d *Decoder) GetString() string { return string(d.GetBytes()) }

// GetKey reads a key, without validating it.
func (d *Decoder) GetKey() Key {
	return Key{Run: d.GetString(), Kind: Kind(d.GetUint()), Name: d.GetString(), Generation: d.GetUint()}
}

// GetPosition reads a position.
func (d *Decoder) GetPosition() Position {
	fields := d.takeBytes(16 + sha256.Size)
	if fields == nil {
		return Position{}
	}
	return Position{
		Length:  binary.LittleEndian.Uint64(fields),
		Size:    binary.LittleEndian.Uint64(fields[8:]),
		Head:    Hash(fields[16:]),
		IsFinal: d.GetBool(),
	}
}

// GetInfo reads a key and a position.
func (d *Decoder) GetInfo() Info { return Info{Key: d.GetKey(), Position: d.GetPosition()} }

// EncodeHashes returns the data of a link.
func EncodeHashes(hashes []Hash) []byte {
	data := make([]byte, 0, len(hashes)*sha256.Size)
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	return data
}

// DecodeHashes is the inverse of EncodeHashes.
func DecodeHashes(data []byte) ([]Hash, error) {
	if len(data)%sha256.Size != 0 {
		return nil, fmt.Errorf("hash list has %d bytes, expected a multiple of %d", len(data), sha256.Size)
	}
	hashes := make([]Hash, len(data)/sha256.Size)
	for index := range hashes {
		hashes[index] = Hash(data[index*sha256.Size:])
	}
	return hashes, nil
}
