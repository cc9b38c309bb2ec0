package retention

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func getGeneratedName(index int) string { return fmt.Sprintf("job%03d-20270101-000000-abcdef", index) }

// saveInOneGroup saves a stream where an agent does, and returns its open writer.
func (f *fixture) saveInOneGroup(run string, stream *recordingtest.StreamBuilder) *quorum.StreamWriter {
	f.t.Helper()
	writer, err := f.client.OpenUniqueStream(run, stream.Name)
	requireNoError(f.t, err)
	f.t.Cleanup(writer.Close)
	for _, next := range stream.Segments {
		_, err := writer.Append(next)
		requireNoError(f.t, err)
	}
	requireNoError(f.t, writer.WaitUntilSaved(f.ctx, uint64(len(stream.Segments))))
	return writer
}

func newScriptAt(offset time.Duration) *eventtest.Process {
	script := eventtest.NewLog().AddScript("job", "10.0.0.1")
	_, _ = rand.Read(script.Script.ID[:])
	script.Key.Script, script.Script.StartTime, script.Script.Processor = script.Script.ID, script.Script.StartTime.Add(offset), "processor"
	return script
}

func (f *fixture) saveGeneratedRuns(count int) (names []string) {
	for index := range count {
		script := newScriptAt(-time.Duration(index/3) * time.Second) // three share each start time
		script.ConnectSocket(3, "10.0.0.1:40000", fmt.Sprintf("10.1.0.%d:22", index%7)).ExitProcess(0)
		names = append(names, getGeneratedName(index))
		f.saveInOneGroup(names[index], recordingtest.NewStream("first", script))
	}
	return names
}

func (f *fixture) countRequests(matches func(*storerpc.Request) bool) *atomic.Int64 {
	count := new(atomic.Int64)
	f.isRequestDropped.Store(new(func(_ string, request *storerpc.Request) bool {
		if matches(request) {
			count.Add(1)
		}
		return false
	}))
	return count
}

func TestEachRunIsIndexedInOneGroupAndExpiresInABatch(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	names := f.saveGeneratedRuns(60)
	f.runMaintenance()
	first, second := f.maintainers[0].index.Load().getState().RunCount, f.maintainers[quorum.GroupSize].index.Load().getState().RunCount
	if first == 0 || second == 0 || first+second != len(names) {
		t.Fatalf("the groups have indexed %d and %d runs, expected a share of %d each", first, second, len(names))
	}
	f.advanceClocks(testRetention + time.Second)
	approvalCount := f.countRequests(func(request *storerpc.Request) bool {
		return request.Method == storerpc.MethodApproveRemovals || request.Method == storerpc.MethodApproveRemoval
	})
	f.runMaintenance()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
	if actual := approvalCount.Load(); actual > int64(2*len(f.maintainers)) {
		t.Errorf("%d runs took %d approvals, expected about one for each store", len(names), actual)
	}
}

func TestPinBetweenTheApprovalAndTheIntentsOfABatchKeepsItsRun(t *testing.T) {
	f := startWithoutArchive(t)
	f.saveGeneratedRuns(12)
	f.runMaintenance()
	f.advanceClocks(testRetention + time.Second)
	var pinned string
	var once sync.Once
	f.isRequestDropped.Store(new(func(_ string, request *storerpc.Request) bool {
		if request.Method == storerpc.MethodAppendBatch {
			once.Do(func() {
				intents, err := storerpc.DecodeAppends(request.Payload[0])
				pinned = intents[len(intents)-1].Key.Run
				if err = errors.Join(err, f.client.Pin(f.ctx, pinned)); err != nil {
					t.Error(err)
				}
			})
		}
		return false
	}))
	f.runMaintenance()
	f.requireRuns(pinned)
}

func TestPinOutlastsAnInterruptedBatch(t *testing.T) {
	f := startWithoutArchive(t)
	names := f.saveGeneratedRuns(6)
	f.runMaintenance()
	f.advanceClocks(testRetention + time.Second)
	f.isRequestDropped.Store(new(func(_ string, request *storerpc.Request) bool { return request.Key.Kind == object.KindTombstone }))
	ctx, cancel := context.WithCancel(f.ctx)
	var passes sync.WaitGroup
	for _, maintainer := range f.maintainers {
		passes.Go(func() { _, _ = maintainer.runPass(ctx) }) // it is interrupted
	}
	f.WaitUntil("the run has an intent", func() bool {
		run, err := f.client.GetRun(f.ctx, names[0])
		return err == nil && run.HasExpiryIntent()
	})
	cancel()
	passes.Wait()
	f.isRequestDropped.Store(nil)
	pinResults := make(chan error, 1)
	go func() { pinResults <- f.client.Pin(f.ctx, names[0]) }()
	f.WaitUntil("the pin is saved", func() bool {
		run, err := f.client.GetRun(f.ctx, names[0])
		return err == nil && run.IsPinned
	})
	f.runMaintenance()
	requireNoError(t, <-pinResults)
	f.requireRuns(names[0])
	requireEqual(t, "runs with objects", len(f.countObjects()), 1)
}

func TestQuickPassesSealAndIndexWithoutAskingAnotherGroup(t *testing.T) {
	f := startGroups(t, 2)
	f.runMaintenance()
	own := f.maintainers[:quorum.GroupSize]
	for _, maintainer := range own {
		maintainer.runQuickPass(f.ctx)
	}
	f.saveGeneratedRuns(16)
	var foreignCount atomic.Int64
	f.isRequestDropped.Store(new(func(storeName string, request *storerpc.Request) bool {
		if f.Groups[1].HasStore(storeName) && (request.Method == storerpc.MethodListRuns || request.Method == storerpc.MethodList) {
			foreignCount.Add(1)
		}
		return false
	}))
	f.WaitUntil("the runs are indexed", func() bool {
		for _, maintainer := range own {
			maintainer.runQuickPass(f.ctx)
		}
		time.Sleep(quietTime / 10)
		queued, _ := own[0].index.Load().listQueue("", 1)
		return len(queued) == 0 && own[0].index.Load().getState().RunCount > 0
	})
	requireEqual(t, "listings in the other group", foreignCount.Load(), 0)
}

func TestPagesOfAListingAreCompleteAndInOrder(t *testing.T) {
	f := startGroups(t, 2)
	names := f.saveGeneratedRuns(700)
	f.runMaintenance()
	for _, filter := range []recording.Filter{{}, {Peers: []string{":22"}},
		{Peers: []string{"10.1.0.3"}}, {RunPattern: "job1*"}, {RunPattern: "*7-2027*"}} {
		var actual, expected []string
		pageCount := 0
		requireNoError(t, f.newCatalog().ScanRuns(f.ctx, filter, func(page []recording.RunStatus) error {
			for pageCount++; len(page) > 0; page = page[1:] {
				actual = append(actual, page[0].Name)
			}
			return nil
		}))
		filter.IgnoresIndex = true
		statuses, err := f.newCatalog().ListRuns(f.ctx, filter)
		requireNoError(t, err)
		for _, status := range statuses {
			expected = append(expected, status.Name)
		}
		requireEqual(t, fmt.Sprintf("result of %+v", filter), actual, expected)
		requireEqual(t, "whether there are several pages", pageCount > 1, len(actual) == len(names))
	}
}

func TestChangeOfTheRetentionKeepsTheIndex(t *testing.T) {
	f := startWithoutArchive(t)
	for index := range f.maintainers {
		f.indexDisks[index] = storetest.NewMemoryDisk()
	}
	f.advanceClocks(0)
	f.saveGeneratedRuns(3)
	f.runMaintenance()
	for index, maintainer := range f.maintainers {
		requireNoError(t, maintainer.index.Load().saveIfDue(1, true))
		f.retentions[index] = time.Millisecond
	}
	f.advanceClocks(0)
	kept := f.maintainers[0].index.Load()
	requireEqual(t, "indexed runs after the restart", kept.getState().RunCount, 3)
	f.runMaintenance()
	f.requireRuns()
	requireEqual(t, "whether the index is the same", f.maintainers[0].index.Load() == kept, true)
}

func TestSleepingRunLeavesTheQueueUntilItsLeaseEnds(t *testing.T) {
	f := startFixture(t)
	f.runMaintenance()
	name := getGeneratedName(0)
	writer := f.saveInOneGroup(name, recordingtest.NewStream("first", newScriptAt(0)))
	ctx, stopRenewing := context.WithCancel(f.ctx)
	requireEqual(t, "renewed leases", len(f.client.RenewLeases(ctx, []*quorum.StreamWriter{writer})), 1)
	go func() {
		for retry.SleepFor(ctx, 20*time.Millisecond) == nil {
			f.client.RenewLeases(ctx, []*quorum.StreamWriter{writer})
		}
	}()
	f.runMaintenance()
	queued, _ := f.maintainers[0].index.Load().listQueue("", 1)
	requireEqual(t, "queued runs", queued, nil)
	summary, err := f.newCatalog().SealRun(f.ctx, name)
	requireNoError(t, err)
	requireEqual(t, "whether the script is running", summary.IsRunning, true)
	stopRenewing()
	f.WaitUntil("the stores have sealed a lost tail", func() bool {
		time.Sleep(100 * time.Millisecond)
		requireNoError(t, f.runPasses(f.maintainers))
		run, err := f.client.GetRun(f.ctx, name)
		return err == nil && recording.DescribeRun(run).HasLostHost
	})
}

func TestOnlyAWhollyRefusedRunExpires(t *testing.T) {
	f := startFixture(t)
	for _, run := range []string{"mixed", "refused"} {
		refusal := segment.Refusal{Script: *newScriptAt(0).Script, Reason: "no quorum"}
		refusal.Script.Name = "other"
		stream := &recordingtest.StreamBuilder{Name: "refusal", Time: recordingtest.EndTime}
		f.saveInOneGroup(run, stream.AddSegment(segment.Metadata{Refusals: []segment.Refusal{refusal}}))
	}
	f.saveScript("mixed", "job", 0, 0)
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{})
	requireNoError(t, err)
	for _, status := range statuses {
		requireEqual(t, "whether "+status.Name+" is listed as kept", status.ExpiryTime.IsZero(), status.Name == "mixed")
	}
	f.expireRuns()
	f.requireRuns("mixed")
}

func TestOldestPassingRunsGiveWayOnlyIfTwoDisksAreNearlyFull(t *testing.T) {
	f := startFixture(t)
	f.saveScript("failed", "job", 1, 0)
	for _, name := range []string{"oldest", "older", "old"} {
		f.saveScript(name, "job", 0, 0)
		f.advanceClocks(2 * time.Hour)
	}
	f.saveScript("recent", "job", 0, 0)
	setUsage := func(getUsage func() float64, maintainers []*Maintainer) {
		for _, maintainer := range maintainers {
			maintainer.costCap = newCostCap(&Options{MinimumRetention: time.Hour, GetDiskUsage: getUsage}, testRetention)
		}
		f.runMaintenance()
	}
	setUsage(func() float64 { return 0.5 }, f.maintainers)
	setUsage(func() float64 { return 1 }, f.maintainers[:1])
	f.requireRuns("failed", "old", "older", "oldest", "recent")
	setUsage(func() float64 { return 0.61 + 0.05*float64(len(f.countObjects())) }, f.maintainers)
	f.requireRuns("failed", "old", "older", "recent")
	setUsage(func() float64 { return 1 }, f.maintainers)
	f.requireRuns("failed", "recent")
}

func TestFailureLimitKeepsTheFirstAndTheNewest(t *testing.T) {
	f := startFixture(t)
	saveFailure := func(run, group string, offset time.Duration) {
		script := newScriptAt(offset)
		script.ExitProcess(1)
		stream := &recordingtest.StreamBuilder{Name: rand.Text(), Time: recordingtest.EndTime.Add(offset)}
		f.SaveStream(run, stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
		if group != "" {
			requireNoError(t, f.client.PutRecord(f.ctx, run,
				fmt.Sprintf("%s%s/%s/0", recording.FailurePrefix, script.Script.ID, group), nil))
		}
	}
	for index := range 6 {
		offset := time.Duration(index-6) * 3 * time.Hour
		saveFailure(fmt.Sprint("timeout", index), "timeout", offset)
		saveFailure("nightly", "denied", offset)
	}
	saveFailure("rare", "rare", 0)
	saveFailure("ungrouped", "", 0)
	requireNoError(t, f.client.Pin(f.ctx, "timeout2"))
	f.expireRuns()
	requireEqual(t, "runs without a limit", len(f.countObjects()), 9)
	f.advanceClocks(0)
	for _, maintainer := range f.maintainers {
		maintainer.failureLimit = 3
	}
	f.runMaintenance()
	f.requireRuns("nightly", "rare", "timeout0", "timeout2", "timeout4", "timeout5", "ungrouped")
	requireEqual(t, "starts of the reused name", len(f.listScripts(f.newCatalog(), "nightly")), 3)
}
