package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/recording"
)

type durations struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (d *durations) addSince(start time.Time) {
	elapsed := time.Since(start)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.values = append(d.values, elapsed)
}

func (d *durations) String() string {
	if slices.Sort(d.values); len(d.values) == 0 {
		return "none"
	}
	getQuantile := func(percent int) time.Duration {
		return d.values[(len(d.values)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, max %v of %d", getQuantile(50), getQuantile(99), getQuantile(100), len(d.values))
}

// measureStarts follows one run each second. A delay that is still open at the end counts as it is then.
func measureStarts(ctx context.Context, f *fleet) {
	l := f.getLoad(ctx)
	running, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	var sealDelays, expiryDelays durations
	var samples sync.WaitGroup
	samples.Go(func() { reportUsage(running, f, *startRate) })
	saveTimes := l.saveStarts(ctx, running.Done(), func(index int, name string) {
		if index%max(int(*startRate), 1) == 0 {
			samples.Go(func() { l.followRun(running, name, &sealDelays, &expiryDelays) })
		}
	})
	samples.Wait()
	log.Printf("%d starts; save: %v", l.startCount, saveTimes)
	log.Printf("seal delay: %v; expiry delay: %v", &sealDelays, &expiryDelays)
}

func reportUsage(ctx context.Context, f *fleet, startsPerSecond float64) {
	const interval = 15 * time.Second
	if f.remoteAddresses != nil {
		return
	}
	for previous, _ := f.getStoreUsage(); retry.SleepFor(ctx, interval-time.Millisecond*10) == nil; {
		cpuTime, memoryMB := f.getStoreUsage()
		coreCount := float64(cpuTime-previous) / float64(interval)
		log.Printf("each store: %.3f cores, %d MB, %.2f ms for each start of its group",
			coreCount, memoryMB, 1000*coreCount*float64(*groupCount)/startsPerSecond)
		previous = cpuTime
	}
}

func (l *load) followRun(ctx context.Context, name string, sealDelays, expiryDelays *durations) {
	savedTime := time.Now()
	waitUntil := func(isDone func(status recording.RunStatus, exists bool) bool) (status recording.RunStatus) {
		for retry.SleepFor(ctx, 500*time.Millisecond) == nil {
			if run, err := l.reader.GetRun(ctx, name); err == nil {
				if status = recording.DescribeRun(run); isDone(status, len(run.Streams) > 0) {
					break
				}
			}
		}
		return status
	}
	waitUntil(func(status recording.RunStatus, exists bool) bool { return status.IsSealed || !exists })
	sealDelays.addSince(savedTime)
	if retry.SleepFor(ctx, time.Until(savedTime.Add(*retention))) != nil {
		return
	}
	isKept := func(status recording.RunStatus) bool { return status.HasFailed || len(status.Holds) > 0 }
	if !isKept(waitUntil(func(status recording.RunStatus, exists bool) bool { return !exists || isKept(status) })) {
		expiryDelays.addSince(savedTime.Add(*retention))
	}
}

// timeListing reads up to rowLimit rows, as head does, and returns the name in the last.
func (f *fleet) timeListing(rowLimit int, arguments ...string) (lastName string) {
	startTime, command := time.Now(), f.newCommand("admin", append([]string{"ls", "--json"}, arguments...)...)
	command.Stderr = os.Stderr
	lines := bufio.NewScanner(requireValue(command.StdoutPipe()))
	requireSuccess(command.Start())
	defer killProcess(command)
	defer time.AfterFunc(*duration, func() { _ = command.Process.Kill() }).Stop()
	var row struct{ Run string }
	rowCount := 0
	for ; rowCount < rowLimit && lines.Scan(); rowCount++ {
		requireSuccess(json.Unmarshal(lines.Bytes(), &row))
	}
	log.Printf("ls %v: %d rows in %v", arguments, rowCount, time.Since(startTime).Round(time.Millisecond))
	return row.Run
}

func measureBusyListings(ctx context.Context, f *fleet) {
	l, done := f.getLoad(ctx), make(chan struct{})
	time.AfterFunc(15*time.Second, func() {
		defer close(done)
		measureListings(ctx, f)
	})
	log.Printf("save: %v", l.saveStarts(ctx, done, func(int, string) {}))
}

func measureListings(_ context.Context, f *fleet) {
	const pageLength, allRows = 50, 1 << 30
	f.timeListing(pageLength)
	f.timeListing(pageLength, "--peer", f.address)
	f.timeListing(allRows, "--peer", "127.78.106.200")
	f.timeListing(allRows, "--failed")
	if name := f.timeListing(allRows, "--host", "host17"); name != "" {
		f.runCommand("admin", "replay", name)
		log.Printf("run %s replays", name)
	}
}

// measureHerd shows no refusal if no save takes longer than the admission timeout.
func measureHerd(ctx context.Context, f *fleet) {
	const herdSize = 5000
	l := f.getLoad(ctx)
	var starts sync.WaitGroup
	var saveTimes durations
	for index, startTime := 0, time.Now(); index < herdSize; index++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / herdSize)))
		starts.Go(func() { l.saveStart(ctx, index, &saveTimes) })
	}
	starts.Wait()
	log.Printf("%d starts in a second; save of a registration or of events: %v", herdSize, &saveTimes)
}

func countRuns(_ context.Context, f *fleet) { f.timeListing(1 << 30) }

func measureCatchUp(ctx context.Context, f *fleet) {
	l := f.getLoad(ctx)
	const index = 2 // the most distant one
	before := requireValue(l.reader.GetStatus(ctx, getStoreName(index)))
	killProcess(f.stores[index])
	requireSuccess(os.RemoveAll(filepath.Join(f.getHome(getStoreName(index)), "data")))
	startTime, done := time.Now(), make(chan struct{})
	f.startStore(index)
	go func() {
		defer close(done)
		f.waitUntilHealthy(metricsPort + index)
		after := requireValue(l.reader.GetStatus(ctx, getStoreName(index)))
		log.Printf("caught up in %v: %d objects of %d MB, and %d before", time.Since(startTime).Round(time.Millisecond),
			after.ObjectCount, after.StoredBytes/1e6, before.ObjectCount)
	}()
	log.Printf("save: %v", l.saveStarts(ctx, done, func(int, string) {}))
}

func (f *fleet) startSleepers() {
	f.startAgents(*hostCount)
	for index := range *hostCount * *scriptCount {
		command := f.newCommand(getHostName(index%*hostCount), "record", "--required", "--", "sleep", "1d")
		command.Stderr = os.Stderr
		requireSuccess(command.Start())
		f.others = append(f.others, command)
		time.Sleep(time.Duration(float64(time.Second) / *startRate))
	}
	log.Printf("%d agents run %d sleeping scripts", *hostCount, *hostCount**scriptCount)
}

func runHosts(ctx context.Context, f *fleet) {
	f.startSleepers()
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	<-ctx.Done()
}

func measureSleepers(ctx context.Context, f *fleet) {
	f.startSleepers()
	running, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	reportUsage(running, f, math.Inf(1))
	f.timeListing(1 << 30)
	f.timeListing(1<<30, "--failed")
}

// measureLatency alternates recorded and plain starts.
func measureLatency(_ context.Context, f *fleet) {
	f.startAgents(1)
	var recorded, plain durations
	for range 50 {
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		f.runCommand(getHostName(0), "record", "--required", "--", "/bin/true")
		recorded.addSince(startTime)
		startTime = time.Now()
		requireSuccess(exec.Command("/bin/true").Run())
		plain.addSince(startTime)
	}
	log.Printf("recorded: %v; plain: %v", &recorded, &plain)
}
