// Command postlink copies the reprise binary with changes that the linker cannot make, which let
// `reprise record` start sooner, under low resource limits, and with its inherited signal actions.
// The copy has no section table. Debug the linker's output instead.
package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"reprise/internal/base/atomicfile"
)

// executable is the content of the binary, which is changed in place, and what it was before.
type executable struct {
	*elf.File
	content []byte
	symbols []elf.Symbol
}

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: postlink INPUT OUTPUT")
		os.Exit(2)
	}
	if err := convertFile(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "postlink:", err)
		os.Exit(1)
	}
}

func convertFile(inputPath, outputPath string) (err error) {
	e := &executable{}
	if e.content, err = os.ReadFile(inputPath); err != nil {
		return err
	}
	if e.File, err = elf.NewFile(bytes.NewReader(bytes.Clone(e.content))); err != nil {
		return err
	}
	if e.symbols, err = e.Symbols(); err != nil {
		return err
	}
	if err := errors.Join(e.deferBSS(), e.deferSegments(), e.orderInitializers(), e.linkSignalTable()); err != nil {
		return fmt.Errorf("%s: %w", inputPath, err)
	}
	e.removeSectionTable()
	if previous, err := os.ReadFile(outputPath); err == nil && bytes.Equal(previous, e.content) {
		return nil
	}
	return atomicfile.WriteUnsynced(outputPath, e.content, 0o755)
}

// getSymbolBytes returns the part of e.content that holds a symbol.
func (e *executable) getSymbolBytes(name string) ([]byte, error) {
	index := slices.IndexFunc(e.symbols, func(symbol elf.Symbol) bool { return symbol.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("the symbol %s is missing", name)
	}
	symbol := e.symbols[index]
	section := e.Sections[symbol.Section]
	return e.content[symbol.Value-section.Addr+section.Offset:][:symbol.Size], nil
}

func (e *executable) setSegmentSizes(index int, fileSize, memorySize uint64) {
	tableOffset := binary.LittleEndian.Uint64(e.content[unsafe.Offsetof(elf.Header64{}.Phoff):])
	header := e.content[tableOffset+uint64(index)*uint64(unsafe.Sizeof(elf.Prog64{})):]
	binary.LittleEndian.PutUint64(header[unsafe.Offsetof(elf.Prog64{}.Filesz):], fileSize)
	binary.LittleEndian.PutUint64(header[unsafe.Offsetof(elf.Prog64{}.Memsz):], memorySize)
}

// removeSectionTable makes strip refuse the file. It would move or drop the sections that no segment covers any longer.
func (e *executable) removeSectionTable() {
	var header elf.Header64
	clear(e.content[unsafe.Offsetof(header.Shoff):][:unsafe.Sizeof(header.Shoff)])
	clear(e.content[unsafe.Offsetof(header.Shnum):unsafe.Sizeof(header)])
}
