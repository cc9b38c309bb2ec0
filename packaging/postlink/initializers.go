package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/url"
	"os/exec"
	"slices"
	"strings"
)

// firstPackage runs a command from its initializer.
const firstPackage = "reprise/internal/cli/record"

// orderInitializers moves the initializers of firstPackage and of all that it imports to the front of the
// linker's list. Each still follows those of its imports.
func (e *executable) orderInitializers() error {
	output, err := exec.Command("go", "list", "-deps", firstPackage).Output()
	if err != nil {
		return fmt.Errorf("list the imports of %s: %w", firstPackage, err)
	}
	packages, isFirst := strings.Fields(string(output)), map[uint64]bool{}
	for _, symbol := range e.symbols {
		if escapedPath, isInitializer := strings.CutSuffix(symbol.Name, "..inittask"); isInitializer {
			path, err := url.PathUnescape(escapedPath)
			isFirst[symbol.Value] = err == nil && slices.Contains(packages, path)
		}
	}
	list, err := e.getSymbolBytes("go:main.inittasks")
	if err != nil {
		return err
	}
	var first, others []byte
	for pointer := range slices.Chunk(bytes.Clone(list), 8) {
		switch isFirst, isKnown := isFirst[binary.LittleEndian.Uint64(pointer)]; {
		case !isKnown:
			return fmt.Errorf("the initializer at %x has no symbol", pointer)
		case isFirst:
			first = append(first, pointer...)
		default:
			others = append(others, pointer...)
		}
	}
	copy(list, slices.Concat(first, others))
	return nil
}
