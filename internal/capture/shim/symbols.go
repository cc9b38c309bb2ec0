package shim

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"fmt"
)

// GetVersion returns a text that changes with the content of the image.
func (image Image) GetVersion() string {
	content, _ := images.ReadFile("image/" + string(image)) // Open reports an error
	return fmt.Sprintf("%.8x", sha256.Sum256(content))
}

// FindSymbol returns the address of a function or variable of the image.
func (image Image) FindSymbol(name string) (uint64, error) {
	content, _ := images.ReadFile("image/" + string(image))
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil {
		return 0, fmt.Errorf("parse the %s shim: %w", image, err)
	}
	symbols, _ := file.Symbols()
	for _, symbol := range symbols {
		if symbol.Name == name {
			return symbol.Value, nil
		}
	}
	return 0, fmt.Errorf("the %s shim has no symbol %s", image, name)
}
