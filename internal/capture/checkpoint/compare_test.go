package checkpoint

import "testing"

func TestMemoryBelowTheStackPointerIsCompared(t *testing.T) {
	const stackStart, stackEnd = 0x10000, 0x20000
	newScript := func(suspendedValue byte) *Script {
		process := &Process{Number: 1, Threads: make([]Thread, 1), Mappings: []Mapping{{Start: stackStart, End: stackEnd}},
			Layout: Layout{StackStart: stackStart, StackEnd: stackEnd},
			Chunks: []Chunk{NewChunk(stackStart, []byte{suspendedValue})}}
		process.Threads[0].Context.Frame.StackPointer = stackEnd - pageSize
		return &Script{Processes: []*Process{process}}
	}
	for value, isEqual := range map[byte]bool{1: true, 2: false} {
		err := CompareScripts(newScript(1), newScript(value), func(*Process) []Mapping { return nil })
		if (err == nil) != isEqual {
			t.Errorf("the comparison of the values 1 and %d gave %v, expected isEqual=%t", value, err, isEqual)
		}
	}
}
