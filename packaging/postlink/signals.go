package main

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"reprise/internal/capture/launch"
)

// linkSignalTable gives package launch the address of the Go runtime's table of signals.
func (e *executable) linkSignalTable() error {
	const name, expectedSize = "runtime.sigtable", uint64(unsafe.Sizeof(launch.RuntimeSignalTable{}))
	index := slices.IndexFunc(e.symbols, func(symbol elf.Symbol) bool { return symbol.Name == name && symbol.Size == expectedSize })
	if index < 0 {
		return fmt.Errorf("there is no symbol %s of %d bytes", name, expectedSize)
	}
	pointer, err := e.getSymbolBytes("reprise/internal/capture/launch.runtimeSignals")
	if err != nil {
		return err
	}
	binary.LittleEndian.PutUint64(pointer, e.symbols[index].Value)
	return nil
}
