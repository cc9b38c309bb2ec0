package agent

import (
	"io"
	"testing"
)

func TestUploadOfLargeBlobIsProgressUnlessItIsRepeated(t *testing.T) {
	u, program := &uploader{}, &blob{size: 4 * progressUnitSize, content: make([]byte, 4*progressUnitSize)}
	for _, attempt := range []struct{ unitCount, expectedProgress int64 }{{2, 2}, {1, 2}, {4, 4}, {4, 4}} {
		content, err := u.openLargeBlob(program)
		if err == nil {
			_, err = io.CopyN(io.Discard, content, attempt.unitCount*progressUnitSize)
		}
		if progress := u.openedBlockCount.Load(); err != nil || progress != attempt.expectedProgress {
			t.Fatalf("the progress is %d (error %v) after %+v", progress, err, attempt)
		}
	}
}
