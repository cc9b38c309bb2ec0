package causal_test

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
)

var benchmarkChildCount = flag.Int("children", 100_000, "number of short processes in BenchmarkFollower")

func getProcessorTime() time.Duration {
	user, system := getCPUTimes()
	return user + system
}

func simulateHardTraffic(change func(*workload)) event.Log {
	simulated := workload{
		processCount: 400, requestCount: 2500, keyCount: 100_000, valueCount: 1 << 40, latency: 200 * time.Microsecond,
		thinkTime: 20 * time.Millisecond, hostCount: 20, clockError: 300 * time.Microsecond, commands: registerCommands,
	}
	change(&simulated)
	log, _ := simulated.simulate()
	return log
}

var hardTraffic = []struct {
	name     string
	generate func() event.Log
}{
	{"baseline", func() event.Log { return simulateHardTraffic(func(*workload) {}) }},
	{"one key", func() event.Log {
		return simulateHardTraffic(func(changed *workload) { changed.commands = []string{"SET key VALUE", "GET key"} })
	}},
	{"undecoded peer", func() event.Log {
		return simulateHardTraffic(func(changed *workload) { changed.isOpaque = true })
	}},
	{"inexact clocks", func() event.Log {
		return simulateHardTraffic(func(changed *workload) {
			changed.skew, changed.clockError = 50*time.Millisecond/20, 50*time.Millisecond
		})
	}},
	{"four minutes", func() event.Log {
		return simulateHardTraffic(func(changed *workload) { changed.thinkTime *= 5 })
	}},
	{"four minutes with an open request", func() event.Log {
		return simulateHardTraffic(func(changed *workload) {
			changed.thinkTime, changed.openDuration = 5*changed.thinkTime, 4*time.Minute
		})
	}},
	{"many keys", func() event.Log { return generateLog(400, 16<<20, 1_000_000, 50) }},
	{"many processes", func() event.Log {
		log, _ := generateChildren(400, *benchmarkChildCount/400)
		return log
	}},
}

// BenchmarkFollower reports the cost of PeriodBuilder.Extend and of its state. Run it with -benchtime 1x.
func BenchmarkFollower(b *testing.B) {
	for _, traffic := range hardTraffic {
		b.Run(traffic.name, func(b *testing.B) {
			log := traffic.generate()
			for b.Loop() {
				measureFollower(b, log)
			}
		})
	}
}

func measureFollower(b *testing.B, log event.Log) {
	file, err := os.Create(filepath.Join(b.TempDir(), "index"))
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	periods := causal.PeriodOptions{
		Step: 16 * time.Second, Margin: 4 * time.Second, MinEventCount: 1, MinRunEventCount: 1, StepEventCount: 3 << 20,
	}
	builder, err := causal.NewPeriodBuilder(causal.Options{CacheDirectory: b.TempDir(), Periods: periods}, file)
	if err != nil {
		b.Fatal(err)
	}
	defer builder.Close()
	accessCount := 0.0
	for _, process := range log.ListProcesses() {
		accessCount += float64(process.AccessCount)
	}
	var state []byte
	var stateTime time.Duration
	var liveSize, pauseTime int64
	heapSize, startTime := measureHeap(), getProcessorTime()
	builder.SetStableHandler(func(ctx context.Context) error {
		pauseStart := getProcessorTime()
		liveSize = max(liveSize, measureHeap()-heapSize-int64(cap(state)))
		saveStart := getProcessorTime()
		saved, err := builder.SaveState(ctx)
		if saved != nil { // the last period becomes stable after the scan has ended
			state, stateTime = saved, getProcessorTime()-saveStart
		}
		pauseTime += int64(getProcessorTime() - pauseStart)
		return err
	})
	if _, err := builder.Finish(b.Context(), log); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(int64(getProcessorTime()-startTime)-pauseTime)/accessCount, "cpu-ns/access")
	b.ReportMetric(float64(builder.GetStableSize())/accessCount, "stable-B/access")
	b.ReportMetric(float64(liveSize)/1e6, "live-MB")
	b.ReportMetric(float64(len(state))/1e6, "state-MB")
	b.ReportMetric(stateTime.Seconds(), "state-cpu-s")
}
