package quorum_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"reprise/internal/pki"
	"reprise/internal/quorum"
	"reprise/internal/store/storetest"
)

const (
	latencyDuration      = 6 * time.Second
	flushInterval        = 50 * time.Millisecond
	registrationInterval = 10 * time.Millisecond
)

// latencyLoad is streams, each in its own run, that append one segment every flushInterval.
type latencyLoad struct{ clientCount, streamCount, segmentSize int }

// BenchmarkSaveLatency measures the delay from the time at which a segment is due
// until it is saved. One client also registers a new run every 10 ms. A fault comes after half the time.
func BenchmarkSaveLatency(b *testing.B) {
	loads := []struct {
		name string
		latencyLoad
	}{
		{"idle", latencyLoad{1, 1, 300}},
		{"burst", latencyLoad{40, 40, 25 << 10}}, // 2 million accesses/s of 10 bytes
		{"runs", latencyLoad{1, 500, 300}},
		{"fleet", latencyLoad{500, 3000, 300}},
	}
	faults := []struct {
		name        string
		injectFault func(*storetest.Cluster)
	}{
		{"healthy", func(*storetest.Cluster) {}},
		{"stopped", func(cluster *storetest.Cluster) { cluster.StopStore(0) }},
		{"frozen", func(cluster *storetest.Cluster) { cluster.FreezeStore(0) }},
		{"erased", func(cluster *storetest.Cluster) { cluster.EraseStore(0); cluster.StartStore(0) }},
	}
	for _, load := range loads {
		for _, fault := range faults {
			b.Run(load.name+"/"+fault.name, func(b *testing.B) { load.measureLatency(b, fault.injectFault) })
		}
	}
}

func (l latencyLoad) measureLatency(b *testing.B, injectFault func(*storetest.Cluster)) {
	cluster := storetest.Start(b)
	identity := cluster.IssueIdentity("agent", pki.RoleAgent)
	clients := make([]*quorum.Client, l.clientCount)
	for index := range clients {
		clients[index] = cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Identity: identity})
		for _, name := range clients[index].GetStoreNames() { // connects, as a running agent has
			_, err := clients[index].GetStatus(b.Context(), name)
			requireSuccess(b, err)
		}
	}
	const segmentCount = int(latencyDuration / flushInterval)
	segment := generateSegments(1, l.segmentSize)[0]
	latencies := make([]time.Duration, l.streamCount*segmentCount)
	registrations := make([]time.Duration, latencyDuration/registrationInterval)
	var tasks sync.WaitGroup
	start, startProcessorTime := time.Now(), getProcessorTime()
	for stream := range l.streamCount {
		tasks.Go(func() {
			first := start.Add(time.Duration(stream) * flushInterval / time.Duration(l.streamCount))
			appendPeriodically(b, clients[stream%len(clients)], fmt.Sprint("run", stream), segment, first, latencies[stream*segmentCount:][:segmentCount])
		})
	}
	for index := range registrations {
		tasks.Go(func() {
			due := start.Add(time.Duration(index) * registrationInterval)
			appendPeriodically(b, clients[0], fmt.Sprint("new", index), quorum.Segment{Data: make([]byte, 500)}, due, registrations[index:][:1])
		})
	}
	time.Sleep(latencyDuration / 2)
	injectFault(cluster)
	tasks.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((getProcessorTime()-startProcessorTime).Seconds()/time.Since(start).Seconds(), "cores")
	for name, values := range map[string][]time.Duration{"append": latencies, "register": registrations} {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2].Seconds()*1e3, name+"-p50-ms")
		b.ReportMetric(values[len(values)*99/100].Seconds()*1e3, name+"-p99-ms")
	}
}

// appendPeriodically appends one segment for each element of latencies, without waiting for the previous one.
func appendPeriodically(b *testing.B, client *quorum.Client, run string, segment quorum.Segment, first time.Time, latencies []time.Duration) {
	writer, _ := client.OpenStream(run, "stream", quorum.Position{})
	defer writer.Close()
	getDueTime := func(index int) time.Time { return first.Add(time.Duration(index) * flushInterval) }
	timer := time.NewTimer(time.Until(first))
	for appendedCount, savedCount := 0, 0; savedCount < len(latencies); {
		select {
		case <-timer.C:
			_, _ = writer.Append(segment) // GetSaved reports an error
			if appendedCount++; appendedCount < len(latencies) {
				timer.Reset(time.Until(getDueTime(appendedCount)))
			}
		case <-writer.GetNotifications():
			saved, err := writer.GetSaved()
			if err != nil {
				b.Error(err)
				return
			}
			for ; savedCount < int(saved.Length); savedCount++ {
				latencies[savedCount] = time.Since(getDueTime(savedCount))
			}
		}
	}
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
