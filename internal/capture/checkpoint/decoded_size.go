package checkpoint

import (
	"fmt"
	"unsafe"

	"reprise/internal/model/event"
)

// A gob encodes a struct of zeros in one byte, so a list can take hundreds of times its encoded size in memory.
// The lists of a real checkpoint take less than maxExpansionFactor times the size of the gob, plus baseDecodedSize.
const (
	maxExpansionFactor = 8
	baseDecodedSize    = 1 << 20
)

// countedList receives the length of a list of structs, and takes no memory. Package gob needs a distinct type for each Element.
type countedList[Element any] []ignoredStruct[Element]

type ignoredStruct[Element any] struct{}

// getSize uses the capacity, which is the greatest length if the gob repeats the field.
func (l countedList[Element]) getSize() int {
	var element Element
	return cap(l) * int(unsafe.Sizeof(element))
}

// processLists mirrors each field of Process that is a list of structs.
type processLists struct {
	Threads    countedList[Thread]
	Mappings   countedList[Mapping]
	Chunks     countedList[Chunk]
	PassedGaps countedList[event.Gap]
	Files      countedList[FileRange]
	Layout     struct {
		Special, Locked, Patched, Generated countedList[Region]
		Objects                             countedList[FileRange]
	}
}

// checkDecodedSize fails if the lists of an encoded Script would take too much memory. It does not allocate them.
func checkDecodedSize(encoded []byte) error {
	var outer struct{ Processes countedList[Process] }
	if err := decodeValue(encoded, &outer); err != nil {
		return err
	}
	size, maxSize := outer.Processes.getSize(), baseDecodedSize+maxExpansionFactor*len(encoded)
	if size <= maxSize {
		processes := make([]processLists, cap(outer.Processes)) // gob decodes into this capacity
		if err := decodeValue(encoded, &struct{ Processes []processLists }{processes}); err != nil {
			return err
		}
		for _, lists := range processes {
			size += lists.Threads.getSize() + lists.Mappings.getSize() + lists.Chunks.getSize() + lists.PassedGaps.getSize() +
				lists.Files.getSize() + lists.Layout.Objects.getSize() +
				lists.Layout.Special.getSize() + lists.Layout.Locked.getSize() + lists.Layout.Patched.getSize() + lists.Layout.Generated.getSize()
		}
	}
	if size > maxSize {
		return fmt.Errorf("its %d bytes have lists that decode to %d bytes, expected at most %d", len(encoded), size, maxSize)
	}
	return nil
}
