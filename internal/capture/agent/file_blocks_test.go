package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

type blobMap map[event.Hash][]byte

func (m blobMap) ReadBlob(_ context.Context, hash event.Hash) ([]byte, error) { return m[hash], nil }

func TestPayloadMatchesOnlyBlocksOfItsOwnSources(t *testing.T) {
	content, random := make([]byte, 3*fileBlockSize), rand.New(rand.NewPCG(1, 2))
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[:5*fileBlockSize/2]) // padding follows
	var cache blockCache
	blobs, transfer := blobMap{}, new(transferState)
	for index := range 3 {
		saved := &blob{hash: event.Hash{byte(index)}, size: fileBlockSize, content: content[index*fileBlockSize:][:fileBlockSize]}
		blobs[saved.hash] = saved.content
		cache.addBlock(&fileBlock{offset: int64(index) * fileBlockSize, size: fileBlockSize, owner: transfer, content: saved.content, blob: saved})
	}
	for range 300 {
		const size = 30000
		part := content[random.IntN(len(content)-2*size):]
		payload := slices.Concat([]byte("header"), part[:size], []byte("frame"), part[size:2*size], []byte("trailer"))
		reference, _ := cache.matchPayload(payload, transfer)
		resolved, err := (&event.Resolver{Log: blobs}).ReadReference(t.Context(), reference)
		if err != nil || !bytes.Equal(resolved, payload) || len(reference) > len(payload)/10 {
			t.Fatalf("a reference of %d bytes gives %d bytes and error %v, expected the %d of the payload",
				len(reference), len(resolved), err, len(payload))
		}
		if foreign, _ := cache.matchPayload(payload, new(transferState)); foreign != nil {
			t.Fatal("a payload refers to the block of another script")
		}
	}
}

func TestConcurrentReadersOfOneFileEachMatchTheirPayloads(t *testing.T) {
	content, transfers := make([]byte, 2*fileBlockSize), make([]transferState, 50)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var cache blockCache
	for index := range transfers {
		size := []int{fileBlockSize, smallBlockSize, 4096}[index%3]
		for offset := 0; offset < len(content); offset += size {
			part := content[offset:][:size]
			cache.addBlock(&fileBlock{offset: int64(offset), size: int64(size), owner: &transfers[index], content: part,
				blob: &blob{hash: sha256.Sum256(part), size: size, content: part}})
		}
	}
	for index := range transfers {
		if reference, _ := cache.matchPayload(content[100:30000], &transfers[index]); reference == nil || len(reference) > 1000 {
			t.Errorf("script %d gets a reference of %d bytes, expected one without literals", index, len(reference))
		}
		cache.removeBlocks(&transfers[index])
	}
	if cache.anchors != nil {
		t.Error("the cache is not empty after the end of all transfers")
	}
}

func TestSourceNeedsReadPermission(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can open a file as another user")
	}
	path := filepath.Join(t.TempDir(), "image")
	if err := os.WriteFile(path, []byte("private"), 0o600); err != nil {
		t.Fatal(err)
	}
	handle, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer handle.Close()
	var table sourceTable
	table.mounts.updateIfDue(time.Now())
	source, err := table.newSource(handle, sourceKey{uid: 1234})
	if err != nil {
		t.Fatal(err)
	}
	if file, err := source.open(credentials{UID: 1234, GID: 1234}); err == nil {
		t.Errorf("user 1234 opened %s, which has the mode 600", file.Name())
	}
}
