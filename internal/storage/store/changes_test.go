package store

import (
	"math/rand/v2"
	"testing"
)

func TestEveryReaderOfTheChangeLogSeesEveryChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	files := make([]objectFile, 3*changeChunkSize)
	var log changeLog
	var cursors [2]uint64
	unseen := [len(cursors)]fileSet{{}, {}}
	for step := range 200_000 {
		file, reader := &files[random.IntN(1+random.IntN(len(files)))], random.IntN(len(cursors))
		switch choice := random.IntN(1000); {
		case choice < 900:
			log.addChange(file)
			unseen[0][file], unseen[1][file] = struct{}{}, struct{}{}
		case choice < 995:
			log.removeChange(file)
			delete(unseen[0], file)
			delete(unseen[1], file)
		default:
			listed, cursor, hasMore := log.listFiles(cursors[reader], 1+random.IntN(1000))
			for _, file := range listed {
				if _, isExpected := unseen[reader][file]; !isExpected {
					t.Fatalf("step %d: reader %d got a file that has not changed", step, reader)
				}
				delete(unseen[reader], file)
			}
			if cursors[reader] = cursor; hasMore != (len(unseen[reader]) > 0) {
				t.Fatalf("step %d: hasMore is %t with %d unseen changes", step, hasMore, len(unseen[reader]))
			}
		}
	}
	length := 0
	for _, chunk := range log.chunks {
		length += len(chunk.changes)
	}
	if length > 4*len(files) {
		t.Errorf("the log has %d changes of %d files", length, len(files))
	}
}
