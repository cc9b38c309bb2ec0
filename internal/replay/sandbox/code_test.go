package sandbox

import (
	"context"
	"errors"
	"testing"

	"reprise/internal/model/event"
)

func TestCanceledReadOfCodeDoesNotFailLaterReads(t *testing.T) {
	code, err := NewCodeFile()
	if err != nil {
		t.Fatal(err)
	}
	defer code.file.Close()
	for index, readErr := range []error{context.Canceled, nil, errors.New("the blob was read again")} {
		extent, err := code.Add(event.Hash{}, func() ([]byte, error) { return []byte("code"), readErr })
		if isLoaded := err == nil && extent == (Extent{Size: 4}); isLoaded != (index > 0) {
			t.Errorf("call %d returned %+v and the error %v", index, extent, err)
		}
	}
}
