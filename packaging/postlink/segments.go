package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"reprise/internal/capture/launch"
)

const pageSize = 4096

// deferBSS removes the last launch.DeferredBSSSize bytes of the zero-initialized segment, which the entry
// point maps instead. Those are one scratch array of Go's crypto library.
func (e *executable) deferBSS() error {
	index := slices.IndexFunc(e.Progs, func(segment *elf.Prog) bool {
		return segment.Type == elf.PT_LOAD && slices.ContainsFunc(e.symbols, func(symbol elf.Symbol) bool {
			return symbol.Size >= launch.DeferredBSSSize && symbol.Value+symbol.Size == segment.Vaddr+segment.Memsz
		})
	})
	if index < 0 {
		return fmt.Errorf("no segment ends with an array of %d bytes: update launch.DeferredBSSSize", launch.DeferredBSSSize)
	}
	e.setSegmentSizes(index, e.Progs[index].Filesz, e.Progs[index].Memsz-launch.DeferredBSSSize)
	return nil
}

// deferSegments shortens the two read-only segments to a page each. See internal/capture/launch/segments.go.
func (e *executable) deferSegments() error {
	index := slices.IndexFunc(e.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_LOAD })
	text, constants := e.Progs[index], e.Progs[index+1]
	if text.Vaddr != launch.TextAddress || text.Off != 0 || constants.Flags != elf.PF_R || constants.Vaddr-constants.Off != launch.TextAddress {
		return fmt.Errorf("the first segments are not the text at %#x and the read-only data", launch.TextAddress)
	}
	parameters := launch.LoadParameters{TextSize: text.Memsz, ConstantsAddress: constants.Vaddr, ConstantsSize: constants.Memsz, EntryAddress: e.Entry}
	copy(parameters.ExecutablePath[:], "/proc/self/exe")
	encoded, encodeError := binary.Append(nil, binary.LittleEndian, &parameters)
	loader, loaderError := e.getSymbolBytes("reprise/internal/capture/launch.loadSegments.abi0")
	handler, handlerError := e.getSymbolBytes("reprise/internal/capture/launch.mapMissingPage.abi0")
	e.setSegmentSizes(index, pageSize, pageSize)
	e.setSegmentSizes(index+1, pageSize, pageSize)
	binary.LittleEndian.PutUint64(e.content[unsafe.Offsetof(elf.Header64{}.Entry):], launch.LoaderAddress)
	return errors.Join(encodeError, loaderError, handlerError,
		e.fillPadding(launch.LoadParametersAddress, encoded), e.fillPadding(launch.PageHandlerAddress, handler), e.fillPadding(launch.LoaderAddress, loader))
}

func (e *executable) fillPadding(address uint64, content []byte) error {
	target := e.content[address-launch.TextAddress:][:len(content)]
	if !bytes.Equal(target, make([]byte, len(content))) {
		return fmt.Errorf("the %d bytes at %#x are in use", len(content), address)
	}
	copy(target, content)
	return nil
}
