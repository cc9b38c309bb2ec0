package recording

import (
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

var benchmarkProcessCount = flag.Int("process-count", 30_000, "of BenchmarkFailureAmongManyProcesses")

// fleetHost has the shell scripts of one stream, which keep only their unsaved events.
type fleetHost struct {
	stream  *recordingtest.StreamBuilder
	scripts []*eventtest.Process
	counts  []int
}

func newFleetHost(index int) *fleetHost {
	const scriptCount = 6
	host, log := &fleetHost{stream: &recordingtest.StreamBuilder{Name: fmt.Sprint("host", index)}}, eventtest.NewLog()
	for number := range scriptCount {
		address := fmt.Sprintf("10.0.%d.%d", index/256, index%256)
		script := log.AddScript(fmt.Sprintf("script-%d-%d", index, number), address, "sh")
		host.scripts, host.counts = append(host.scripts, script), append(host.counts, 0)
		host.stream.AddScript(script)
	}
	return host
}

func (h *fleetHost) addChildren(count int) {
	for index, script := range h.scripts {
		for range count {
			child := script.ForkChild()
			child.ExecProgram("redis-cli", "-h", "cache", "GET", fmt.Sprint("key:", child.PID%1000))
			script.WaitChild(child.WritePayload(1, "1\n").ExitProcess(0))
			h.stream.AddEvents(child, 0, len(child.Events), len(child.Events))
			child.Events = nil
		}
		h.stream.AddEvents(script, h.counts[index], len(script.Events), 1000)
		h.counts[index] = len(script.Events)
	}
}

// TimeFailureAmongManyProcesses times each step from a failure to a command's first events, in a run of 3,000
// scripts with short children.
func TimeFailureAmongManyProcesses(b *testing.B, files []FollowedFile) {
	const hostCount, runName = 500, "fleet"
	cluster := recordingtest.NewCluster(b, storetest.Start(b))
	ctx, hosts := b.Context(), make([]*fleetHost, hostCount)
	for index := range hosts {
		hosts[index] = newFleetHost(index)
	}
	addChildren := func(count int) *quorum.Run {
		for _, host := range hosts {
			host.addChildren(count)
			cluster.SaveStream(runName, host.stream)
		}
		run, err := cluster.Client.GetRun(ctx, runName)
		requireNoError(b, err)
		return run
	}
	newCatalog := func() *Catalog {
		return NewCatalog(Options{Client: cluster.Client, CacheDirectory: b.TempDir(), CacheSize: 1 << 40})
	}
	readHeapSize := func() float64 {
		runtime.GC()
		return float64(ReadLiveHeapSize()) / 1e6
	}
	timeStep := func(name string, step func() error) {
		runtime.GC()
		startTime := time.Now()
		requireNoError(b, step())
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	}
	for b.Loop() {
		run := addChildren(*benchmarkProcessCount / hostCount / len(hosts[0].scripts))
		startSize := readHeapSize()
		follower, err := NewFollower(newCatalog(), runName, files, slog.New(slog.DiscardHandler))
		requireNoError(b, err)
		requireNoError(b, follower.extendWindows(ctx, run, time.Now()))
		requireNoError(b, follower.sealer.scanners[0].saveCheckpoint(ctx, 1))
		run = addChildren(1)
		timeStep("extension", func() error { return follower.extendWindows(ctx, run, time.Now()) })
		b.ReportMetric(readHeapSize()-startSize, "follower-MB")
		timeStep("pass", func() error { return newCatalog().AdvanceRun(ctx, run, false) })
		timeStep("state", func() error { return follower.saveState(ctx, run) })

		hosts[0].scripts[0].ExitProcess(1)
		hosts[0].addChildren(0)
		hosts[0].scripts = nil
		run = addChildren(1)
		var sealed *sealedManifest
		timeStep("seal", func() (err error) {
			if err = follower.scanRun(ctx, run); err == nil {
				sealed, err = follower.sealer.saveManifest(ctx, follower.sealer.buildManifest(isAlwaysLive))
			}
			return err
		})
		id := Hash(sealed.id)
		b.ReportMetric(float64(len(sealed.encoded))/1e6, "manifest-MB")
		timeStep("publication", func() error { return follower.publishRecording(ctx, id, follower.files) })
		requireNoError(b, follower.Close())
		var opened *Recording
		timeStep("command", func() (err error) {
			opened, err = newCatalog().OpenRecording(ctx, id.String())
			for index := 0; err == nil && opened.processes[index].Key.Script == opened.processes[0].Key.Script; index++ {
				if events := readEvents(b, opened, index); events[0].Kind != event.KindStart {
					b.Fatalf("process %d starts with an event of kind %v", index, events[0].Kind)
				}
			}
			return err
		})
		requireNoError(b, opened.Close())
	}
}
