package pieces

import (
	"bufio"
	"bytes"
	"io"
	"reflect"
	"testing"

	"reprise/internal/model/descriptor"
	"reprise/internal/replay"
)

func TestOutputBeyondTheMemoryLimitIsReadBackInOrder(t *testing.T) {
	shared := &spool{memorySize: maxSpoolMemory - 3}
	first, second := &spooledStream{spool: shared}, &spooledStream{spool: shared}
	for _, content := range []string{"ab", "cd", "ef"} {
		first.addContent([]byte(content))
		second.addContent(bytes.ToUpper([]byte(content)))
	}
	content, err := io.ReadAll(io.MultiReader(first, second))
	if err != nil || string(content) != "abcdefABCDEF" || shared.fileSize != 10 || shared.memorySize != maxSpoolMemory-3 {
		t.Errorf("read %q with the error %v, and the spool is %+v", content, err, shared)
	}
	requireNoError(t, shared.closeFile())
}

func FuzzReadChunk(f *testing.F) {
	f.Add(appendChunk(nil, &replay.Output{Process: 1, Access: 2, Time: 3, Stream: descriptor.Stderr,
		Content: []byte("a")}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		chunk, err := readChunk(bufio.NewReader(bytes.NewReader(encoded)))
		if err != nil {
			return
		}
		again, err := readChunk(bufio.NewReader(bytes.NewReader(appendChunk(nil, &chunk))))
		if err != nil || !reflect.DeepEqual(chunk, again) {
			t.Errorf("%x decodes to %+v, and that to %+v with the error %v", encoded, chunk, again, err)
		}
	})
}
