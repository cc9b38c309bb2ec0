package quorum_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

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

// BenchmarkSaveLatency has 400 streams each append 2 KiB every 50 ms for four seconds. The fault comes after two.
func BenchmarkSaveLatency(b *testing.B) {
	const streamCount, segmentCount, interval = 400, 80, 50 * time.Millisecond
	for name, injectFault := range map[string]func(*storetest.Cluster){
		"no fault": func(*storetest.Cluster) {},
		"frozen":   func(cluster *storetest.Cluster) { cluster.FreezeStore(0) },
		"erased":   func(cluster *storetest.Cluster) { cluster.EraseStore(0); cluster.StartStore(0) },
	} {
		b.Run(name, func(b *testing.B) {
			cluster := storetest.Start(b)
			segment, latencies := generateSegments(1, 2048)[0], make([]time.Duration, streamCount*segmentCount)
			var clients []*quorum.Client
			for range streamCount / 10 {
				client := cluster.NewClient(pki.RoleAgent)
				for _, name := range client.GetStoreNames() { // connects, as a running agent has
					_, err := client.GetStatus(b.Context(), name)
					requireSuccess(b, err)
				}
				clients = append(clients, client)
			}
			var writers sync.WaitGroup
			start := time.Now()
			for stream := range streamCount {
				writers.Go(func() {
					writer, _ := clients[stream%len(clients)].OpenStream("run", fmt.Sprint(stream), quorum.Position{})
					defer writer.Close()
					for index := range segmentCount {
						due := start.Add(time.Duration(index)*interval + time.Duration(stream)*interval/streamCount)
						time.Sleep(time.Until(due))
						end, _ := writer.Append(segment)
						if err := writer.WaitUntilSaved(b.Context(), end.Length); err != nil {
							b.Error(err)
						}
						latencies[stream*segmentCount+index] = time.Since(due)
					}
				})
			}
			time.Sleep(segmentCount / 2 * interval)
			injectFault(cluster)
			writers.Wait()
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}
