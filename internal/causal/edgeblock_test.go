package causal

import (
	"encoding/binary"
	"slices"
	"testing"
)

func TestPutUvarintAtEveryLength(t *testing.T) {
	for shift := range 33 {
		for _, value := range []uint32{1<<shift - 1, 1 << shift} {
			output := make([]byte, 9)
			if actual := output[1:putUvarint(output, 1, value)]; !slices.Equal(actual, binary.AppendUvarint(nil, uint64(value))) {
				t.Errorf("%d is encoded as %x", value, actual)
			}
		}
	}
}
