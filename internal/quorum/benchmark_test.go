package quorum_test

import (
	"fmt"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"reprise/internal/pki"
	"reprise/internal/quorum"
	"reprise/internal/store/storetest"
)

// BenchmarkTenThousandRuns measures restart, catch-up and listing with four small records in each run.
func BenchmarkTenThousandRuns(b *testing.B) {
	const runCount, recordCount = 10000, 4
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
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			if runs, _, err := client.ListRuns(b.Context(), "record0"); err != nil || len(runs) != runCount {
				b.Fatalf("listed %d runs, %v", len(runs), err)
			}
		}
		b.ReportMetric(float64(memory.HeapAlloc)/(quorum.GroupSize*runCount*recordCount), "heap-B/object")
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

// BenchmarkListAfterExpiry lists one run after 10,000 others were removed.
func BenchmarkListAfterExpiry(b *testing.B) {
	cluster := storetest.Start(b)
	client := cluster.NewClient(pki.RoleAdmin)
	var writes errgroup.Group
	writes.SetLimit(64)
	for index := range 10001 {
		writes.Go(func() error {
			run := fmt.Sprint("run", index)
			if err := client.PutRecord(b.Context(), run, "record", nil); err != nil || index == 0 {
				return err
			}
			return client.Remove(b.Context(), run)
		})
	}
	requireSuccess(b, writes.Wait())
	cluster.WaitUntilReplicated()
	for b.Loop() {
		if runs, _, err := client.ListRuns(b.Context()); err != nil || len(runs) != 1 {
			b.Fatalf("listed %d runs, %v", len(runs), err)
		}
	}
}
