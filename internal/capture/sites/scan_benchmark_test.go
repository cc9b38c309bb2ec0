package sites

import (
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"testing"
)

// BenchmarkScan also logs a checksum of the sites, which an optimization must not change.
func BenchmarkScan(b *testing.B) {
	for _, program := range []string{"node", "bun", "uv"} {
		b.Run(program, func(b *testing.B) {
			path, err := exec.LookPath(program)
			if err != nil {
				b.Skip(err)
			}
			file, err := os.Open(path)
			if err != nil {
				b.Fatal(err)
			}
			defer file.Close()
			var checksum uint32
			for b.Loop() {
				sites, err := Scan(file)
				checksum = crc32.ChecksumIEEE(fmt.Append(nil, sites, err))
			}
			b.Logf("checksum %08x", checksum)
		})
	}
}
