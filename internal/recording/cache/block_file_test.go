package cache

import (
	"crypto/sha256"
	"os"
	"testing"
)

func TestBlockFileIsSharedAndSurvivesDamage(t *testing.T) {
	directory := t.TempDir()
	openFile := func() *BlockFile {
		file, err := New(directory, 1<<20).OpenBlockFile(directory)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	addBlob := func(file *BlockFile, content string) { file.AddBlob(sha256.Sum256([]byte(content)), []byte(content)) }
	first, second := openFile(), openFile()
	addBlob(first, "damaged")
	addBlob(second, "second")
	addBlob(first, "third")
	if _, err := first.index.WriteString("torn"); err != nil {
		t.Fatal(err)
	} else if err := os.WriteFile(first.data.Name(), []byte("DAMAGEDsecondthird"), privateFileMode); err != nil {
		t.Fatal(err)
	}
	addBlob(openFile(), "fourth")
	last := openFile()
	for expected, isIntact := range map[string]bool{"damaged": false, "second": true, "third": true, "fourth": true} {
		content, isCached := last.FindBlob(sha256.Sum256([]byte(expected)))
		if isCached != isIntact || isCached && string(content) != expected {
			t.Errorf("FindBlob of %q returned %q and %v, expected isCached %v", expected, content, isCached, isIntact)
		}
	}
}

func FuzzParseBlockIndex(f *testing.F) {
	f.Add(make([]byte, blockEntrySize+1))
	f.Fuzz(func(t *testing.T, entries []byte) {
		for _, location := range parseBlockIndex(entries) {
			if location.size > MaxBlockSize {
				t.Errorf("a location has size %d", location.size)
			}
		}
	})
}
