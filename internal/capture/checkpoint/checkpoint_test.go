package checkpoint

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"reprise/internal/model/event"
)

func newValidScript() *Script {
	return &Script{EndedNumbers: []uint32{2}, Processes: []*Process{{Number: 1, ThreadCount: 3, Threads: []Thread{{Number: 2}}, Chunks: []Chunk{NewChunk(pageSize, []byte("content"))}}}}
}

func TestDecodeRejectsInvalidProcesses(t *testing.T) {
	if decoded, err := Decode(newValidScript().Encode()); err != nil || !reflect.DeepEqual(decoded, newValidScript()) {
		t.Fatalf("decoded %+v with the error %v", decoded, err)
	}
	for name, damage := range map[string]func(*Process){
		"no thread":        func(p *Process) { p.Threads = nil },
		"unknown thread":   func(p *Process) { p.ThreadCount = 2 },
		"too many threads": func(p *Process) { p.ThreadCount = MaxThreadCount + 1 },
		"large chunk":      func(p *Process) { p.Chunks[0].Size = maxChunkSize + 1 },
		"reversed region":  func(p *Process) { p.Layout.Locked = []Region{{Mapping: Mapping{Start: 2, End: 1}}} },
	} {
		damaged := newValidScript()
		damage(damaged.Processes[0])
		if _, err := Decode(damaged.Encode()); err == nil {
			t.Errorf("%s: the checkpoint was accepted", name)
		}
	}
}

func TestChunkThatExpandsBeyondItsSizeIsRejected(t *testing.T) {
	for _, size := range []int{100, 8 * maxChunkSize} {
		chunk := NewChunk(0, make([]byte, size))
		chunk.Size = 10
		if _, err := chunk.Decompress(nil); err == nil {
			t.Errorf("a frame of %d bytes was accepted", size)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(newValidScript().Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := Decode(encoded)
		if err != nil {
			return
		}
		for _, process := range decoded.Processes {
			for _, chunk := range process.Chunks {
				if content, err := chunk.Decompress(nil); err == nil && len(content) != int(chunk.Size) {
					t.Errorf("a chunk of %d bytes has %d", chunk.Size, len(content))
				}
			}
		}
	})
}

// The memory of a fork is the script's, so any bytes there must give a valid checkpoint or an error.
func FuzzSaveProcess(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 0, 0, 0}, 8*pageSize), "1000-2000 r--p 0 0:0 1 /file\n2000-3000 rw-p 0 0:0 0 [stack]\nRss: 4 kB\n", uint64(8))
	f.Fuzz(func(t *testing.T, memory []byte, mappings string, threads uint64) {
		fork := &Fork{RecordedProcess{Threads: threads, ThreadCount: 1, LastThreadNumber: 1}, strings.NewReader(mappings), bytes.NewReader(memory), bytes.NewReader(memory)}
		if saved, err := fork.SaveProcess(&event.Script{}, 1, "/own"); err == nil {
			if _, err := Decode((&Script{Processes: []*Process{saved}}).Encode()); err != nil {
				t.Error(err)
			}
		}
	})
}
