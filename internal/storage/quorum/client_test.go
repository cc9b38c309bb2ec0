package quorum_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestEveryStoreReturnsTheSavedStream(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	reader := cluster.NewClient(pki.RoleReader)
	segments := slices.Concat(generateSegments(2000, 100), generateSegments(2, object.MaxDataSize-7), generateSegments(3, 0))
	saved, _ := saveSegments(t, cluster.NewClient(pki.RoleAgent), "run", "stream", quorum.Position{}, segments)
	saved.Name = storerpc.GetOwnerPrefix("agent") + saved.Name
	if run := getRun(t, reader, "run"); !run.IsVerified || len(run.Streams) != 1 || run.Streams[0].GetRange() != saved {
		t.Fatalf("run is %+v, expected a verified stream %+v", run, saved)
	}
	cluster.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		requireSegments(t, restrictToStore(t, reader, index), saved, segments)
	}

	var positions []quorum.Position
	requireSuccess(t, reader.ReadStreamMetadata(t.Context(), saved, func(segment quorum.Segment, end quorum.Position) error {
		if expected := segments[len(positions)].Metadata; !bytes.Equal(segment.Metadata, expected) || segment.Data != nil {
			t.Errorf("segment %d is %v, expected only the metadata %v", len(positions), segment, expected)
		}
		positions = append(positions, end)
		return nil
	}))
	middle := quorum.StreamRange{Run: "run", Name: saved.Name, From: positions[9], Length: 20, Head: positions[19].Head}
	requireSegments(t, reader, middle, segments[10:20])
	middle.Head[0]++
	_, err := readSegments(t, reader, middle)
	requireError(t, err, object.ErrCorrupt)
}

func TestRecordsAreImmutable(t *testing.T) {
	t.Parallel()
	client := storetest.Start(t).NewClient(pki.RoleAdmin)
	requireSuccess(t, client.PutRecord(t.Context(), "run", "name", []byte("first")))
	requireSuccess(t, client.PutRecord(t.Context(), "run", "name", []byte("first")))
	for _, other := range []string{"other", "", "first and more"} {
		requireError(t, client.PutRecord(t.Context(), "run", "name", []byte(other)), quorum.ErrConflict)
	}
	if data := getRun(t, client, "run").Records[0].Data; string(data) != "first" {
		t.Errorf("record is %q, expected %q", data, "first")
	}
	_, err := client.GetRecord(t.Context(), "run", "missing")
	requireError(t, err, quorum.ErrNotFound)
}

func TestListRunsPagesAndFiltersData(t *testing.T) {
	t.Parallel()
	client := storetest.Start(t).NewClient(pki.RoleAdmin)
	const runCount = 6
	for index := range runCount {
		run := fmt.Sprint("run", index)
		requireSuccess(t, client.PutRecord(t.Context(), run, "summary/1", generateBytes(byte(index), 2<<20)))
		requireSuccess(t, client.PutRecord(t.Context(), run, "z", []byte("not selected")))
	}
	runs, isVerified, err := client.ListRuns(t.Context(), "summary/")
	requireSuccess(t, err)
	if !isVerified || len(runs) != runCount {
		t.Fatalf("listed %d runs, verified %t, expected %d verified", len(runs), isVerified, runCount)
	}
	for index, run := range runs {
		if len(run.Records) != 2 || !bytes.Equal(run.Records[0].Data, generateBytes(byte(index), 2<<20)) || run.Records[1].Data != nil {
			t.Errorf("run %s has wrong records", run.Name)
		}
	}
}

// The stores and groups hold different runs, so their pages end at different ones.
func TestScanVisitsEachRunOnceAndWhole(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 2, nil)
	client := cluster.NewClient(pki.RoleAdmin)
	const runCount, recordCount = 12, 3
	for index := range runCount {
		cluster.StopStore(index % quorum.GroupSize)
		for record := range recordCount {
			requireSuccess(t, client.PutRecord(t.Context(), fmt.Sprintf("run%02d", index), fmt.Sprint(record), make([]byte, 300<<10)))
		}
		saveSegments(t, client, fmt.Sprintf("run%02d", index), "stream", quorum.Position{}, generateSegments(1, 10))
		cluster.StartStore(index % quorum.GroupSize)
	}
	var visitedCount, batchCount int
	requireSuccess(t, client.ScanRuns(t.Context(), []string{""}, func(runs []*quorum.Run, isVerified bool) {
		batchCount++
		for _, run := range runs {
			if !isVerified || run.Name != fmt.Sprintf("run%02d", visitedCount) || len(run.Records) != recordCount || len(run.Streams) != 1 {
				t.Errorf("run %d is %q with %d records and %d streams, verified %t", visitedCount, run.Name, len(run.Records), len(run.Streams), isVerified)
			}
			visitedCount++
		}
	}))
	if visitedCount != runCount || batchCount < 2 {
		t.Errorf("visited %d runs in %d batches, expected %d in several", visitedCount, batchCount, runCount)
	}
}

func TestBlobsAreUploadedOnce(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	agent, reader := cluster.NewClient(pki.RoleAgent), cluster.NewClient(pki.RoleReader)
	contents := [][]byte{nil, generateBytes(1, object.ChunkSize), generateBytes(2, 5<<20+1)}
	for index := range 200 {
		contents = append(contents, generateBytes(byte(index), 1000))
	}
	var blobs []quorum.Blob
	for _, content := range contents {
		blobs = append(blobs, newBlob(content))
	}
	requireSuccess(t, agent.SaveBlobs(t.Context(), "first", "owner", blobs))
	cluster.WaitUntilReplicated()
	for index, content := range contents {
		var actual bytes.Buffer
		requireSuccess(t, restrictToStore(t, reader, index%3).ReadBlob(t.Context(), blobs[index].Hash, &actual))
		if !bytes.Equal(actual.Bytes(), content) {
			t.Fatalf("blob %d differs", index)
		}
		blobs[index].Open = nil
	}
	requireSuccess(t, agent.SaveBlobs(t.Context(), "second", "owner", blobs))

	wrong := quorum.Blob{Hash: quorum.Hash{1}, Open: quorum.NewBytesContent([]byte("other content"))}
	if err := agent.SaveBlobs(t.Context(), "third", "owner", []quorum.Blob{wrong}); err == nil {
		t.Error("saved a blob under another hash")
	}
	requireError(t, reader.ReadBlob(t.Context(), wrong.Hash, io.Discard), quorum.ErrNotFound)
}

func TestDerivedObjectsSupportRangedReads(t *testing.T) {
	t.Parallel()
	client := storetest.Start(t).NewClient(pki.RoleReader)
	content := generateBytes(1, 5<<20+123)
	requireSuccess(t, client.PutDerived(t.Context(), "run", "pack", quorum.NewBytesContent(content)))
	if size := getRun(t, client, "run").Derived[0].GetContentSize(); size != int64(len(content)) {
		t.Errorf("size is %d, expected %d", size, len(content))
	}
	for _, offset := range []int{0, 1, object.ChunkSize - 1, object.ChunkSize, len(content) - 5, len(content), len(content) + 1<<20} {
		for _, size := range []int{1, 5, object.ChunkSize + 2, 3 << 20} {
			actual, expected := make([]byte, size), make([]byte, size)
			expectedCount, expectedErr := bytes.NewReader(content).ReadAt(expected, int64(offset))
			count, err := client.ReadDerived(t.Context(), "run", "pack", actual, int64(offset))
			if count != expectedCount || !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
				t.Errorf("read of %d bytes at %d gave %d, %v; expected %d, %v", size, offset, count, err, expectedCount, expectedErr)
			}
		}
	}
}

func TestAddingAGroupHidesNothing(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 2, nil)
	before := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups[:1], Identity: cluster.IssueIdentity("old", pki.RoleAdmin)})
	after := cluster.NewClient(pki.RoleAdmin)
	segments := generateSegments(3, 10)
	const runCount = 8
	for index := range runCount {
		run := fmt.Sprint("run", index)
		saveSegments(t, before, run, "old", quorum.Position{}, segments)
		saveSegments(t, after, run, "new", quorum.Position{}, segments)
		blob := newBlob([]byte(run))
		requireSuccess(t, before.SaveBlobs(t.Context(), run, "owner", []quorum.Blob{blob}))
		requireSuccess(t, before.Pin(t.Context(), run))
		requireSuccess(t, after.ReadBlob(t.Context(), blob.Hash, io.Discard))
		listed := getRun(t, after, run)
		if len(listed.Streams) != 2 || !listed.IsPinned {
			t.Fatalf("run is %+v, expected two streams and a pin", listed)
		}
		for _, stream := range listed.Streams {
			requireSegments(t, after, stream.GetRange(), segments)
		}
	}
	cluster.WaitUntilReplicated()
	if count := cluster.GetStatus(3).ObjectCount; count == 0 || count == runCount {
		t.Errorf("the new group has %d of %d new streams, expected some", count, runCount)
	}
}
