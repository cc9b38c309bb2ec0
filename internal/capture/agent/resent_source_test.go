package agent

import (
	"testing"
	"testing/synctest"
)

func TestBlockWaitsForTheDescriptorOfAResentSource(t *testing.T) {
	for _, isSent := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			a, source := new(Agent), &fileSource{key: sourceKey{inode: 1}, path: "/image"}
			a.sources.sources, a.sources.active = map[sourceKey]*fileSource{source.key: source}, map[*fileSource]bool{}
			a.sources.areNeeded.Store(true)
			series := []fileRead{{source: source.key, size: fileBlockSize, payload: make([]byte, fileBlockSize)}}
			block, result := &fileBlock{size: fileBlockSize}, make(chan error, 1)
			go func() { result <- a.fillBlocks(new(script), series, []*fileBlock{block}) }()
			synctest.Wait()
			a.sources.mutex.Lock()
			a.sources.active[source] = isSent
			a.sources.mutex.Unlock()
			if err := <-result; err != nil || block.blob.content == nil || (block.blob.location != nil) != isSent {
				t.Errorf("isSent is %v, but the error is %v and the location %v, or the content is missing", isSent, err, block.blob.location)
			}
		})
	}
}
