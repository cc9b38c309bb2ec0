package quorum_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func newRandomContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestRangesOfSeveralObjectsAreReadExactly(t *testing.T) {
	t.Parallel()
	const chunk = object.ChunkSize
	cluster := storetest.Start(t)
	client, content := cluster.NewClient(pki.RoleAdmin), newRandomContent(3*chunk+100)
	objects := map[string][]byte{"first": content, "second": content[7 : 7+2*chunk]}
	for name, saved := range objects {
		if err := client.PutDerived(t.Context(), "run", name, quorum.NewBytesContent(saved)); err != nil {
			t.Fatal(err)
		}
	}
	var ranges []quorum.Range
	for _, name := range []string{"first", "absent", "second"} {
		for _, offset := range []uint64{0, 1, chunk - 1, chunk, 2*chunk - 1, 3*chunk + 99, 3*chunk + 100, math.MaxUint64} {
			for _, size := range []uint64{0, 1, 2, chunk, chunk + 1, 2*chunk + 101} {
				ranges = append(ranges, quorum.Range{Name: name, Offset: offset, Size: size})
			}
		}
	}
	cluster.WaitUntilReplicated()
	contents, err := client.ReadRanges(t.Context(), "run", ranges)
	if err != nil {
		t.Fatal(err)
	}
	for index, selected := range ranges {
		var expected []byte
		if saved := objects[selected.Name]; selected.Offset <= uint64(len(saved)) && selected.Offset+selected.Size <= uint64(len(saved)) {
			expected = saved[selected.Offset:][:selected.Size]
		}
		if !bytes.Equal(contents[index], expected) {
			t.Errorf("range %+v has %d bytes that differ from the expected %d", selected, len(contents[index]), len(expected))
		}
	}
}

func TestLargeObjectsAreReadInParallelBatches(t *testing.T) {
	t.Parallel()
	const batch = 2 << 20
	client, content := storetest.Start(t).NewClient(pki.RoleAdmin), newRandomContent(9*batch+5)
	for _, size := range []int{0, batch - 1, batch, batch + 1, 2 * batch, len(content)} {
		hash := sha256.Sum256(content[:size])
		var read bytes.Buffer
		err := client.SaveBlobs(t.Context(), "run", "owner/", []quorum.Blob{{Hash: hash, Open: quorum.NewBytesContent(content[:size])}})
		if err = errors.Join(err, client.ReadRunBlob(t.Context(), "run", hash, &read)); err != nil || !bytes.Equal(read.Bytes(), content[:size]) {
			t.Errorf("read %d bytes of a blob of %d, with error %v", read.Len(), size, err)
		}
	}
	content = content[:2*batch+5]
	if err := client.PutDerived(t.Context(), "run", "derived", quorum.NewBytesContent(content)); err != nil {
		t.Fatal(err)
	}
	for _, offset := range []int{0, 5, 6, object.ChunkSize + 1, batch, len(content)} {
		buffer, expected := make([]byte, 2*batch), content[offset:min(len(content), offset+2*batch)]
		count, err := client.ReadDerived(t.Context(), "run", "derived", buffer, int64(offset))
		if !bytes.Equal(buffer[:count], expected) || (err == nil) != (count == len(buffer)) || err != nil && !errors.Is(err, io.EOF) {
			t.Errorf("read %d bytes at offset %d with error %v, expected %d", count, offset, err, len(expected))
		}
	}
}

func TestRecordNamesAreThoseOfTheWholeListing(t *testing.T) {
	t.Parallel()
	client, content := storetest.Start(t).NewClient(pki.RoleAdmin), quorum.NewBytesContent(nil)
	err := errors.Join(client.PutRecord(t.Context(), "run", "b", nil), client.PutRecord(t.Context(), "run", "a", []byte("data")),
		client.PutRecord(t.Context(), "run2", "other", nil), client.PutDerived(t.Context(), "run", "window", content),
		client.PutDerived(t.Context(), "no records", "window", content))
	for run, expected := range map[string][]string{"run": {"a", "b"}, "no records": nil, "absent": nil} {
		if names, listErr := client.ListRecordNames(t.Context(), run); errors.Join(err, listErr) != nil || !slices.Equal(names, expected) {
			t.Errorf("run %q has the records %q with error %v, expected %q", run, names, errors.Join(err, listErr), expected)
		}
	}
}
