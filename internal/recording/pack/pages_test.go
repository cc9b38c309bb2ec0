package pack

import (
	"reflect"
	"testing"

	"reprise/internal/model/event"
)

func TestPagesAreReadOnceAndOnlyWhenNeeded(t *testing.T) {
	paged := &Pack{Index: Index{Windows: []string{"window"}}}
	for process, blockCount := range []int{3, 0, 9, 1, 1, 2, 1} {
		var blocks []StoredBlock
		for index := range blockCount {
			blocks = append(blocks, StoredBlock{Offset: int64(process), Size: index})
		}
		paged.Blocks = append(paged.Blocks, blocks)
	}
	expected := paged.Blocks
	contents, err := paged.SplitPages(4)
	if err != nil || len(contents) != 3 || paged.Validate(len(expected)) != nil || paged.Validate(len(expected)+1) == nil {
		t.Fatalf("SplitPages gives the pages %v and the error %v", paged.Pages, err)
	}
	for index := range paged.Pages {
		paged.Pages[index].Hash = event.Hash{byte(index)}
	}
	if _, err := paged.ListBlocks(0, func(event.Hash) ([]byte, error) { return contents[2], nil }); err == nil {
		t.Error("a page with another number of processes is accepted")
	}
	var readPages []byte
	for _, process := range []int{6, 4, 5, 3, 2, 1, 0} {
		blocks, err := paged.ListBlocks(process, func(hash event.Hash) ([]byte, error) {
			readPages = append(readPages, hash[0])
			return contents[hash[0]], nil
		})
		if err != nil || !reflect.DeepEqual(blocks, expected[process]) {
			t.Errorf("process %d has the blocks %v and the error %v, expected %v", process, blocks, err, expected[process])
		}
	}
	if string(readPages) != "\x02\x01\x00" {
		t.Errorf("the pages %v were read, expected 2, 1 and 0", readPages)
	}
}
