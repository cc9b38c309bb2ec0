package replay

import (
	"errors"
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
)

func TestHeldOutputKeepsTheOrderOfItsGates(t *testing.T) {
	var written []byte
	options := &Options{WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
		written = append(written, content...)
		return nil
	}}
	var scripts [3]*scriptOutput
	merger, child := &outputMerger{}, &process{}
	for index := range scripts {
		scripts[index] = &scriptOutput{options: options, clock: infer.NewLocalClock(), outputMerger: merger}
	}
	scripts[0].addProcess(child, 0)
	// The clock of script 2 is behind, and the child of script 0 writes last.
	for _, write := range []struct {
		script int
		time   int64
		text   string
	}{{0, 30, "c"}, {1, 10, "a"}, {1, 50, "d"}, {2, 45, "e"}, {0, 20, "b"}} {
		if err := errors.Join(scripts[write.script].addChunk(outputChunk{time: write.time, content: []byte(write.text)}), scripts[write.script].flush()); err != nil {
			t.Fatal(err)
		}
	}
	if err := scripts[0].removeProcess(child); err != nil || string(written) != "abcde" {
		t.Errorf("the output is %q with the error %v, expected abcde", written, err)
	}
}
