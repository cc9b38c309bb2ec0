package cache

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"os"
	"path/filepath"

	"reprise/internal/base/atomicfile"
)

// LoadValue returns the value in the file at path, or else what compute returns, which it saves
// there. A missing, damaged or unwritable file costs only time.
//
// The file is the value as a gob, followed by the SHA-256 of the file's name and the gob.
func LoadValue[T any](path string, compute func() (T, error)) (T, error) {
	var value T
	if content, err := os.ReadFile(path); err == nil && len(content) > sha256.Size {
		encoded, checksum := content[:len(content)-sha256.Size], content[len(content)-sha256.Size:]
		if bytes.Equal(checksum, computeChecksum(path, encoded)) && gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value) == nil {
			return value, nil
		}
	}
	value, err := compute()
	var encoded bytes.Buffer
	if err == nil && gob.NewEncoder(&encoded).Encode(&value) == nil {
		_ = atomicfile.WriteUnsynced(path, append(encoded.Bytes(), computeChecksum(path, encoded.Bytes())...), privateFileMode)
	}
	return value, err
}

func computeChecksum(path string, encoded []byte) []byte {
	hash := sha256.New()
	hash.Write([]byte(filepath.Base(path)))
	hash.Write(encoded)
	return hash.Sum(nil)
}
