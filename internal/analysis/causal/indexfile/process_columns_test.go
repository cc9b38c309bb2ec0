package indexfile

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
)

func encodeStoredMetadata(tb testing.TB, stored *storedMetadata) []byte {
	tb.Helper()
	var encoded bytes.Buffer
	compressor, err := getCompressor()
	if err == nil {
		err = gob.NewEncoder(&encoded).Encode(stored)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return compressor.EncodeAll(encoded.Bytes(), nil)
}

// A new field of ProcessMetadata gets a random value here, and so needs a column.
func TestColumnsHaveEveryFieldOfAProcess(t *testing.T) {
	root := &Metadata{Processes: make([]ProcessMetadata, 3)}
	for _, index := range []int{0, 2} {
		value, _ := quick.Value(reflect.TypeFor[ProcessMetadata](), rand.New(rand.NewSource(int64(index))))
		root.Processes[index], _ = value.Interface().(ProcessMetadata)
	}
	decoded, err := decodeMetadata(encodeStoredMetadata(t, newStoredMetadata(root)))
	if err != nil {
		t.Fatal(err)
	}
	// The text does not distinguish an empty list from nil.
	if actual, expected := fmt.Sprint(decoded.Processes), fmt.Sprint(root.Processes); actual != expected {
		t.Errorf("the processes are %s, expected %s", actual, expected)
	}
}

func FuzzProcessColumns(f *testing.F) {
	f.Add(uint8(2), []byte{1, 0, 0, 0, 0, 0, 0, 0}, []byte{7, 0, 0, 0})
	f.Fuzz(func(t *testing.T, processCount uint8, counts, values []byte) {
		stored := newStoredMetadata(&Metadata{Processes: make([]ProcessMetadata, processCount)})
		column := &stored.Processes.BlockPeriods
		_, _ = column.Counts.GobDecode(counts), column.Values.GobDecode(values)
		if root, err := decodeMetadata(encodeStoredMetadata(t, stored)); err == nil &&
			len(root.Processes) != int(processCount) {
			t.Errorf("%d processes, expected %d", len(root.Processes), processCount)
		}
	})
}
