package quorum_test

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

var runCount = flag.Int("runs", 10000, "number of runs in BenchmarkManyRuns and BenchmarkListAfterExpiry")

// BenchmarkManyRuns measures restart, catch-up and listing with four small records in each run.
func BenchmarkManyRuns(b *testing.B) {
	const recordCount = 4
	runCount := *runCount
	cluster := storetest.Start(b)
	client := cluster.NewClient(pki.RoleAdmin)
	var writes errgroup.Group
	writes.SetLimit(64)
	for index := range runCount * recordCount {
		writes.Go(func() error {
			return client.PutRecord(b.Context(), fmt.Sprint("run", index/recordCount), fmt.Sprint("record", index%recordCount), make([]byte, 500))
		})
	}
	requireSuccess(b, writes.Wait())
	cluster.WaitUntilReplicated()
	heapSize := getHeapSize()
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			if runs, _, err := client.ListRuns(b.Context(), "record0"); err != nil || len(runs) != runCount {
				b.Fatalf("listed %d runs, %v", len(runs), err)
			}
		}
		b.ReportMetric(heapSize/float64(quorum.GroupSize*runCount*recordCount), "heap-B/object")
	})
	for name, stop := range map[string]func(int){"restart": cluster.StopStore, "empty disk": cluster.EraseStore} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				stop(0)
				b.StartTimer()
				cluster.StartStore(0)
				cluster.WaitUntilCaughtUp()
			}
		})
	}
}

// BenchmarkReadTinySegments reads one stream of a million segments of 200 bytes.
func BenchmarkReadTinySegments(b *testing.B) {
	const segmentCount = 1_000_000
	client := storetest.Start(b).NewClient(pki.RoleAdmin)
	saved, end := saveSegments(b, client, "run", "stream", quorum.Position{}, generateSegments(segmentCount, 200))
	b.SetBytes(int64(end.Size))
	for b.Loop() {
		requireSuccess(b, client.ReadStream(b.Context(), saved, func(quorum.Segment, quorum.Position) error { return nil }))
	}
	b.ReportMetric(float64(b.N)*segmentCount/b.Elapsed().Seconds(), "segments/s")
}

// BenchmarkListAfterExpiry lists one run after many others have expired, and reports what those
// still cost each store. Each had two streams, three links and a record, as a short script has.
func BenchmarkListAfterExpiry(b *testing.B) {
	cluster := storetest.Start(b)
	client := cluster.NewClient(pki.RoleAdmin)
	heapSize, code := getHeapSize(), []quorum.Blob{newBlob([]byte("code"))}
	var writes errgroup.Group
	writes.SetLimit(64)
	for index := range *runCount + 1 {
		writes.Go(func() error {
			run := fmt.Sprint("run", index)
			err := client.PutRecord(b.Context(), run, "record", nil)
			for _, name := range []string{"first", "second", "third"} {
				err = errors.Join(err, client.SaveBlobs(b.Context(), run, name, code))
			}
			saveSegments(b, client, run, "events", quorum.Position{}, generateSegments(1, 100))
			saveSegments(b, client, run, "admissions", quorum.Position{}, generateSegments(1, 100))
			if err != nil || index == 0 {
				return err
			}
			return client.ExpireRun(b.Context(), getRun(b, client, run))
		})
	}
	requireSuccess(b, writes.Wait())
	cluster.WaitUntil("the tombstones are merged", func() bool { return cluster.GetStatus(2).ObjectCount < 300+*runCount/200 })
	for index := range quorum.GroupSize { // leaves only what is on the disk
		cluster.StopStore(index)
		cluster.StartStore(index)
	}
	cluster.WaitUntilReplicated()
	for b.Loop() {
		if runs, _, err := client.ListRuns(b.Context()); err != nil || len(runs) != 1 {
			b.Fatalf("listed %d runs, %v", len(runs), err)
		}
	}
	b.ReportMetric((getHeapSize()-heapSize)/float64(quorum.GroupSize**runCount), "heap-B/run")
	b.ReportMetric(float64(cluster.GetStatus(0).StoredBytes)/float64(*runCount), "stored-B/run")
	b.ReportMetric(float64(cluster.GetStatus(0).ObjectCount), "files")
}

func getHeapSize() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}
