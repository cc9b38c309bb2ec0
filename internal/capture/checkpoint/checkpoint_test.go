package checkpoint

import (
	"bytes"
	"encoding/gob"
	"reflect"
	"runtime"
	"slices"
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
		"more memory than an agent saves": func(p *Process) {
			p.RecordShim, p.Chunks = &RecordShim{}, slices.Repeat([]Chunk{{Size: maxChunkSize}}, maxRecordedSize/maxChunkSize+1)
		},
	} {
		damaged := newValidScript()
		damage(damaged.Processes[0])
		if _, err := Decode(damaged.Encode()); err == nil {
			t.Errorf("%s: the checkpoint was accepted", name)
		}
	}
}

// listPathsOfLists returns the field names that lead to each list of structs in a type.
func listPathsOfLists(structType reflect.Type) (paths [][]reflect.StructField) {
	for index := range structType.NumField() {
		field := structType.Field(index)
		inner := field.Type
		for inner.Kind() == reflect.Slice || inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		if inner.Kind() != reflect.Struct || !field.IsExported() { // gob decodes no unexported field
			continue
		}
		if field.Type.Kind() == reflect.Slice {
			paths = append(paths, []reflect.StructField{field})
		}
		for _, path := range listPathsOfLists(inner) {
			paths = append(paths, append([]reflect.StructField{field}, path...))
		}
	}
	return paths
}

// newSparseValue returns a struct with only the fields of path. The last has elementCount elements of one byte each in a gob.
func newSparseValue(path []reflect.StructField, elementCount int) reflect.Value {
	content := reflect.ValueOf(make([]struct{ Unknown bool }, elementCount))
	for index, field := range slices.Backward(path) {
		if index < len(path)-1 && field.Type.Kind() == reflect.Slice {
			content = reflect.Append(reflect.Zero(reflect.SliceOf(content.Type())), content)
		}
		outer := reflect.New(reflect.StructOf([]reflect.StructField{{Name: field.Name, Type: content.Type()}})).Elem()
		outer.Field(0).Set(content)
		content = outer
	}
	return content
}

func TestDecodeRejectsLongListsWithoutAllocatingThem(t *testing.T) {
	const elementCount, maxAllocatedSize = 200_000, 2 << 20
	for _, path := range listPathsOfLists(reflect.TypeFor[Script]()) {
		var encoded bytes.Buffer
		if err := gob.NewEncoder(&encoded).EncodeValue(newSparseValue(path, elementCount)); err != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Decode(encoded.Bytes())
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; size > maxAllocatedSize || err == nil || !strings.Contains(err.Error(), "have lists that decode to") {
			t.Errorf("%s: Decode allocated %d bytes and returned %v, expected a refusal within %d bytes", path[len(path)-1].Name, size, err, maxAllocatedSize)
		}
	}
}

func TestDecodeCountsListsOfARepeatedField(t *testing.T) {
	type sparseProcess struct{ Threads []struct{ Number uint32 } }
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(struct{ Processes, Duplicate []sparseProcess }{
		[]sparseProcess{{make([]struct{ Number uint32 }, 200_000)}}, slices.Repeat([]sparseProcess{{make([]struct{ Number uint32 }, 1)}}, 2),
	}); err != nil {
		t.Fatal(err)
	}
	if _, err := Decode(bytes.ReplaceAll(encoded.Bytes(), []byte("Duplicate"), []byte("Processes"))); err == nil || !strings.Contains(err.Error(), "have lists that decode to") {
		t.Errorf("the error is %v, expected one about the size of the lists", err)
	}
}

func TestDecodeAcceptsManyRegions(t *testing.T) {
	script := newValidScript()
	for index := range uint64(100_000) {
		script.Processes[0].Layout.Patched = append(script.Processes[0].Layout.Patched, Region{Mapping: Mapping{Start: index * pageSize, End: (index + 1) * pageSize}})
	}
	if _, err := Decode(script.Encode()); err != nil {
		t.Error(err)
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
