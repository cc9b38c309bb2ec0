package archive

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestDamagedManifestSizeCausesNoAllocation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "damaged.reprise")
	header, err := binary.Append(nil, binary.LittleEndian, fileHeader{Magic: [8]byte([]byte(fileMagic)), Version: fileVersion, ManifestSize: 64 << 20})
	if err := errors.Join(err, os.WriteFile(path, header, 0o600), os.Truncate(path, 65<<20)); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = Open(path, nil)
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 8<<20 {
		t.Errorf("Open allocated %d bytes and returned the error %v", after.TotalAlloc-before.TotalAlloc, err)
	}
}
