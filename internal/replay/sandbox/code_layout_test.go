package sandbox

import (
	"os"
	"testing"

	"reprise/internal/model/event"
)

// The kernel merges two mappings whose addresses and offsets are both adjacent, and a checkpoint then sees one blob.
func TestBlobsAreNotAdjacent(t *testing.T) {
	code, err := NewCodeFile()
	if err != nil {
		t.Fatal(err)
	}
	defer code.Close()
	var previous Extent
	for index := range byte(2) {
		extent, err := code.Add(event.Hash{index}, func() ([]byte, error) { return make([]byte, os.Getpagesize()), nil })
		if err != nil || index > 0 && extent.Offset <= previous.Offset+previous.Size {
			t.Fatalf("blob %d has the extent %+v after %+v, with the error %v", index, extent, previous, err)
		}
		previous = extent
	}
}
