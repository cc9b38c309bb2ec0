package causal_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/build"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/fleet/config"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

var (
	benchmarkEventCount = flag.Int("events", 3_000_000, "number of generated events in BenchmarkBuild")
	benchmarkRecording  = flag.String("recording", "", "export file, or run in REPRISE_HOME, that BenchmarkBuild indexes instead of generated events")
	benchmarkLoad       = flag.String("load", "redis",
		"generated requests: redis, listing (the same with one KEYS), sql or burst")
	benchmarkScripts = flag.Int("burst-scripts", 400, "number of scripts of the burst")
	benchmarkLatency = flag.Duration("latency", 300*time.Microsecond,
		"mean delay of the burst's network, in each direction")
	benchmarkClockError = flag.Duration("clock-error", 300*time.Microsecond,
		"bound of the clock offsets of the burst's hosts, and least bound of those of -copies")
	benchmarkCopies  = flag.Int("copies", 0, "number of copies of -recording, a mixed run, that run side by side")
	benchmarkSpeedup = flag.Float64("speedup", 1,
		"factor by which steps are longer, as if -recording had run that much faster")
	benchmarkSteps      = flag.Int("steps", 0, "number of steps after which the build is canceled, or 0")
	shouldPlan          = flag.Bool("plan", false, "also time the plans for 10 and for all processes")
	isWhole             = flag.Bool("whole", false, "do not divide a long run into periods")
	shouldCheckSections = flag.Bool("sections", false, "also compare each section with a decoding from the start")
	shouldDigest        = flag.Bool("digest", false, "also print a hash of all edges")
)

// BenchmarkBuild indexes a recording, or a generated run of 400 processes on 400 hosts.
func BenchmarkBuild(b *testing.B) {
	var log event.Log
	var parentDirectory string
	if *benchmarkRecording != "" {
		log, parentDirectory = openBenchmarkRecording(b)
	} else if *benchmarkLoad == "burst" {
		log = burst{
			scriptCount: *benchmarkScripts, hostCount: *benchmarkScripts / 20, serverCount: *benchmarkScripts / 20,
			keyCount: 100_000,
			duration: time.Duration(*benchmarkEventCount / *benchmarkScripts) * time.Second / 10_000,
			latency:  *benchmarkLatency, clockError: *benchmarkClockError,
		}.generate()
	} else {
		generated := generateLog(400, *benchmarkEventCount, 100_000, 10)
		generated.hasListing, generated.isSQL, log = *benchmarkLoad == "listing", *benchmarkLoad == "sql", generated
	}
	for b.Loop() {
		index := measureIndex(b, log, parentDirectory)
		if *shouldPlan {
			measurePlans(b, index, len(log.ListProcesses()))
		}

		if *shouldCheckSections {
			requireSections(b, index)
		}
		if *shouldDigest {
			printDigest(b, index, len(log.ListProcesses()))
		}
		if generated, isBurst := log.(*burstLog); isBurst && *shouldDigest {
			fmt.Printf("%+v\n", generated.scoreIndex(b, index))
		}
		_ = index.Close()
	}
}

// openBenchmarkRecording returns the recording and its cache directory, once every event is in that cache.
func openBenchmarkRecording(b *testing.B) (event.Log, string) {
	b.Helper()
	configuration, err := config.Load()
	if errors.Is(err, config.ErrNotConfigured) {
		configuration, err = config.LoadDefaults()
	}
	if err != nil {
		b.Fatal(err)
	}
	options := recording.Options{CacheDirectory: configuration.CacheDirectory, CacheSize: int64(configuration.CacheSize)}
	if options.Client, options.ClientError = quorum.DialCluster(configuration, config.ClientName); options.ClientError == nil {
		b.Cleanup(func() { options.Client.Close() })
	}
	opened, err := recording.NewCatalog(options).OpenRecording(b.Context(), *benchmarkRecording)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = opened.Close() })
	var timer stageTimer
	timer.startStage("read")
	source := access.NewSource(opened)
	runForEachProcess(b, len(opened.ListProcesses()), func(process int) error {
		reader, err := source.OpenTransient(b.Context(), process)
		if err != nil {
			return err
		}
		defer reader.Close()
		for err == nil {
			_, _, err = reader.ReadEvent()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	timer.startStage("")
	if *benchmarkCopies > 0 {
		return newReplicatedLog(opened, *benchmarkCopies), configuration.CacheDirectory
	}
	return opened, configuration.CacheDirectory
}

func runForEachProcess(b *testing.B, processCount int, run func(process int) error) {
	b.Helper()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for process := range processCount {
		group.Go(func() error { return run(process) })
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}

func getCPUTimes() (user, system time.Duration) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for invalid arguments
	return time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())
}

// stageTimer prints the duration, CPU time and peak memory of each stage.
type stageTimer struct {
	name         string
	start        time.Time
	user, system time.Duration
	// peakSize is the largest resident set of any stage, in bytes.
	peakSize float64
	totals   []*stageTotal
}

// stageTotal sums a stage over the periods.
type stageTotal struct {
	name                            string
	elapsed, user, system, peakSize float64
}

// resetPeakSize returns the largest resident set since its last call, in bytes.
func resetPeakSize() float64 {
	status, _ := os.ReadFile("/proc/self/status") // a failure reports a peak of 0
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var kibibyteCount float64
	_, _ = fmt.Sscan(line, &kibibyteCount)
	_ = os.WriteFile("/proc/self/clear_refs", []byte("5"), 0) // otherwise later peaks include this one
	return kibibyteCount * 1024
}

// startStage ends the current stage. An empty name starts none, and prints the sums.
func (t *stageTimer) startStage(name string) {
	user, system := getCPUTimes()
	peakSize := resetPeakSize()
	if elapsed := time.Since(t.start).Seconds(); t.name != "" {
		if !slices.ContainsFunc(t.totals, func(total *stageTotal) bool { return total.name == t.name }) {
			t.totals = append(t.totals, &stageTotal{name: t.name})
		}
		total := t.totals[slices.IndexFunc(t.totals, func(total *stageTotal) bool { return total.name == t.name })]
		total.elapsed, total.user, total.system = total.elapsed+elapsed, total.user+(user-t.user).Seconds(), total.system+(system-t.system).Seconds()
		total.peakSize, t.peakSize = max(total.peakSize, peakSize), max(t.peakSize, peakSize)
	}
	for ; name == "" && len(t.totals) > 0; t.totals = t.totals[1:] {
		total := t.totals[0]
		fmt.Printf("%-8s %6.2f s, user %5.1f s, system %5.1f s, %4.1f cores, %4.0f MB\n",
			total.name, total.elapsed, total.user, total.system, (total.user+total.system)/total.elapsed, total.peakSize/1e6)
	}
	*t = stageTimer{name, time.Now(), user, system, t.peakSize, t.totals}
}

func measureIndex(b *testing.B, log event.Log, parentDirectory string) (index *causal.Index) {
	b.Helper()
	directory, err := os.MkdirTemp(parentDirectory, "benchmark-") //nolint:usetesting // it must be on the disk of the cache
	if err != nil {
		b.Fatal(err)
	}
	defer os.RemoveAll(directory)
	var eventCount uint64
	for _, process := range log.ListProcesses() {
		eventCount += process.EventCount
	}
	var timer stageTimer
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	stepCount := 0
	options := causal.Options{CacheDirectory: directory, OnStage: func(name string) {
		if name == "scan" {
			if stepCount++; stepCount == *benchmarkSteps+1 && stepCount > 1 {
				cancel()
			}
		}
		timer.startStage(name)
		pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("stage", name)))
	}}
	if factor := *benchmarkSpeedup; factor != 1 {
		options.Periods = build.DefaultPeriods
		options.Periods.Step = time.Duration(factor * float64(options.Periods.Step))
		options.Periods.Margin = time.Duration(factor * float64(options.Periods.Margin))
	}
	if *isWhole {
		options.Periods.MinRunEventCount = math.MaxUint64
	}
	debug.FreeOSMemory()
	start := time.Now()
	user, system := getCPUTimes()
	index, err = causal.Open(ctx, log, options)
	elapsed := time.Since(start)
	timer.startStage("")
	fmt.Printf("all      %6.2f s, %.1f core-seconds, live heap %d MB\n", elapsed.Seconds(),
		(timer.user + timer.system - user - system).Seconds(), recording.ReadLiveHeapSize()/1e6)
	if ctx.Err() != nil {
		b.Skip("the build has ended after -steps")
	} else if err != nil {
		b.Fatal(err)
	}
	status, err := os.Stat(filepath.Join(options.CacheDirectory, options.GetFileName()))
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(eventCount)/1e6, "Mevents")
	b.ReportMetric(elapsed.Seconds(), "build-s")
	b.ReportMetric(float64(eventCount)/elapsed.Seconds()/1e6, "Mevents/s")
	b.ReportMetric(timer.peakSize/1e6, "peak-MB")
	b.ReportMetric(float64(status.Size())/1e6, "index-MB")
	return index
}

func measurePlans(b *testing.B, index *causal.Index, processCount int) {
	b.Helper()
	var timer stageTimer
	for _, selectedCount := range []int{min(10, processCount), processCount} {
		timer.startStage(fmt.Sprint("plan-", selectedCount))
		gatePlan, err := plan.BuildPlan(b.Context(), index, rand.New(rand.NewPCG(1, 0)).Perm(processCount)[:selectedCount], true)
		if err != nil {
			b.Fatal(err)
		}
		timer.startStage("")
		gateCount := 0
		for _, gates := range gatePlan.Gates {
			gateCount += len(gates)
		}
		fmt.Printf("%d gates, %d recorded and %d inferred edges\n", gateCount, gatePlan.RecordedEdgeCount, gatePlan.InferredEdgeCount)
	}
}

// printDigest hashes the gates apart from the rest, since they also depend on the order of the sweep.
func printDigest(b *testing.B, index *causal.Index, processCount int) {
	b.Helper()
	var edgeCount, rejectedCount, movedCount, edgeSum, gateSum atomic.Uint64
	runForEachProcess(b, processCount, func(process int) error {
		var counts [3]uint64
		var edgeHash, gateHash uint64
		for edge, err := range index.ReadEdgesTo(process, 0, math.MaxUint64) {
			if err != nil {
				return err
			}
			for _, value := range [...]uint64{
				uint64(edge.From.Process), edge.From.Number, edge.To.Number, uint64(edge.FromRequest.Number), uint64(edge.ToRequest.Number),
				uint64(edge.Rule), uint64(edge.Confidence), uint64(edge.Evidence.Basis), edge.Evidence.Detail, xxhash.Sum64String(edge.Key),
			} {
				edgeHash = infer.CombineHashes(edgeHash, value)
			}
			gateHash = infer.CombineHashes(gateHash, edge.GateAccess<<1|uint64(edge.GatePhase))
			if counts[0]++; edge.IsRejected {
				counts[1]++
			} else if edge.IsInferred() && edge.GatePhase != causal.PhaseEntry {
				counts[2]++
			}
		}
		edgeCount.Add(counts[0])
		rejectedCount.Add(counts[1])
		movedCount.Add(counts[2])
		edgeSum.Add(edgeHash)
		gateSum.Add(gateHash)
		return nil
	})
	fmt.Printf("%d edges (%d rejected, %d gate an exit), hash of edges %016x, of gates %016x\n",
		edgeCount.Load(), rejectedCount.Load(), movedCount.Load(), edgeSum.Load(), gateSum.Load())
}

func BenchmarkTwoScripts(b *testing.B) {
	log := generateLog(2, 4000, 10, 10)
	for b.Loop() {
		index, err := causal.Open(b.Context(), log, causal.Options{})
		if err != nil {
			b.Fatal(err)
		}
		if _, err := plan.BuildPlan(b.Context(), index, []int{0, 1}, true); err != nil {
			b.Fatal(err)
		}
		_ = index.Close()
	}
}
