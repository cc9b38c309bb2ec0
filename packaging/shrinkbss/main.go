// Command shrinkbss copies the reprise binary without the last launch.DeferredBSSSize bytes of its
// zero-initialized segment, which the entry point maps instead.
//
// Those bytes are one scratch array of Go's crypto library. A kernel that cannot map a segment within
// `ulimit -v` or `ulimit -d` kills the process before it can say why, or run the command unrecorded.
package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"reprise/internal/base/atomicfile"
	"reprise/internal/capture/launch"
)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: shrinkbss INPUT OUTPUT")
		os.Exit(2)
	}
	if err := shrinkBSS(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "shrinkbss:", err)
		os.Exit(1)
	}
}

func shrinkBSS(inputPath, outputPath string) error {
	content, err := os.ReadFile(inputPath)
	if err != nil {
		return err
	}
	executable, err := elf.NewFile(bytes.NewReader(content))
	if err != nil {
		return err
	}
	symbols, err := executable.Symbols()
	if err != nil {
		return err
	}
	index := slices.IndexFunc(executable.Progs, func(segment *elf.Prog) bool {
		return segment.Type == elf.PT_LOAD && slices.ContainsFunc(symbols, func(symbol elf.Symbol) bool {
			return symbol.Size >= launch.DeferredBSSSize && symbol.Value+symbol.Size == segment.Vaddr+segment.Memsz
		})
	})
	if index < 0 {
		return fmt.Errorf("no segment of %s ends with an array of %d bytes: update launch.DeferredBSSSize", inputPath, launch.DeferredBSSSize)
	}
	tableOffset := binary.LittleEndian.Uint64(content[unsafe.Offsetof(elf.Header64{}.Phoff):])
	sizeOffset := tableOffset + uint64(index)*uint64(unsafe.Sizeof(elf.Prog64{})) + uint64(unsafe.Offsetof(elf.Prog64{}.Memsz))
	binary.LittleEndian.PutUint64(content[sizeOffset:], executable.Progs[index].Memsz-launch.DeferredBSSSize)
	if previous, err := os.ReadFile(outputPath); err == nil && bytes.Equal(previous, content) {
		return nil
	}
	return atomicfile.WriteUnsynced(outputPath, content, 0o755)
}
