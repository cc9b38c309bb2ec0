package retention

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/knownissue"
)

// fillStores restarts the stores without room, as if duration had passed.
func (f *fixture) fillStores(duration time.Duration) {
	f.quota = 1
	f.advanceClocks(duration)
}

// runFullPasses ignores errors, since full stores cannot seal a run.
func (f *fixture) runFullPasses(roundCount int) {
	for range roundCount {
		_ = f.runPasses(f.maintainers)
	}
}

func TestFullStoresExpireTheRunsThatOnlyALostTailKeeps(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveLostScript("lost", "10.0.0.9:6379")
	f.saveScript("unrelated", "job", 0, time.Second, "10.0.0.8:6379")
	f.expireRuns()
	f.requireRuns("lost", "unrelated")
	f.fillStores(0)
	f.runFullPasses(2)
	f.requireRuns("lost")
}

// saveUnfinishedScript saves a script of host that has connected to peer one retention period ago, and no end of it.
func (f *fixture) saveUnfinishedScript(run, host, peer string) (clockOffset time.Duration) {
	clockOffset = time.Since(recordingtest.EndTime) - testRetention - time.Minute
	script := eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", peer)
	script.Script.Host, script.Script.StartTime = host, script.Script.StartTime.Add(clockOffset)
	stream := &recordingtest.StreamBuilder{Name: "head", Time: recordingtest.EndTime.Add(clockOffset)}
	f.SaveStream(run, stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
	return clockOffset
}

func TestScriptThatWaitsForSpaceReleasesItsRunsAndALostOneDoesNot(t *testing.T) {
	f := startGroups(t, 1, func(options *store.Options) {
		options.ServeLeases = func(string, storerpc.Method, []byte) ([]byte, error) {
			return json.Marshal(lease.Set{KnownSince: time.Now(), Leases: map[string]lease.Lease{
				"live 1":   {Renewal: lease.Renewal{Host: "live", SpoolAge: time.Minute}, RenewalTime: time.Now()},
				"silent 1": {Renewal: lease.Renewal{Host: "silent"}, RenewalTime: time.Now(), Silence: lease.SilenceTimeout},
			}})
		}
	})
	f.minRetention, f.streamPrefix = testRetention/3, storerpc.EarlyExpiryPrefix
	for host, peer := range map[string]string{"live": "10.0.0.8:22", "silent": "10.0.0.9:22"} {
		clockOffset := f.saveUnfinishedScript(host, host, peer)
		f.saveScript("neighbor-of-"+host, "job", 0, clockOffset, peer)
		f.saveScript("writer-of-"+host, "job", 0, clockOffset-time.Hour)
		endTime := recordingtest.EndTime.Add(clockOffset)
		requireNoError(t, f.newCatalog().AddHolds(f.ctx, "writer-of-"+host, []recording.Hold{{
			Owner: []byte(host), OwnerEndTime: endTime, IsCausal: true,
			Intervals: []recording.Interval{{Start: endTime.Add(-time.Hour), End: endTime.Add(-time.Hour)}},
		}}))
	}
	f.expireRuns()
	f.requireRuns("live", "neighbor-of-live", "neighbor-of-silent", "silent", "writer-of-live", "writer-of-silent")
	f.fillStores(0)
	f.runFullPasses(4)
	f.requireRuns("live", "neighbor-of-silent", "silent", "writer-of-silent")
}

func TestStoresThatAreFullOfUnfinishedRunsRecover(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveUnfinishedScript("unfinished", "live", "10.0.0.8:22")
	requireNoError(t, f.client.PutRecord(f.ctx, "unfinished", "padding", make([]byte, 32<<10)))
	f.runMaintenance()
	f.quota = f.getStoredBytes() / 2
	f.advanceClocks(2 * testRetention)
	f.runFullPasses(4)
	knownissue.ExpectFailure(t, "unfinished-runs-keep-stores-full", "no quorum", f.client.CheckWritable(f.ctx))
}

func TestFullStoresSaveHoldsAndExpireNothingWhileOneIsPending(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveScript("writer", "job", 0, -time.Hour, databasePeer)
	f.saveScript("bystander", "job", 0, -time.Hour, databasePeer)
	f.saveScript("failed", "job", 1, 0, devicePeer)
	f.runMaintenance()
	failureTime := time.Now()
	f.fillStores(testRetention / 2)
	for _, maintainer := range f.maintainers {
		maintainer.holdClock.fetchTime = func(context.Context) time.Time { return failureTime }
	}
	f.runFullPasses(2)
	f.requireRuns("bystander", "failed", "writer")
	f.addCausalHold("writer", -time.Hour)
	for _, maintainer := range f.maintainers {
		maintainer.holdClock.fetchTime = func(context.Context) time.Time { return time.Now() }
	}
	f.runFullPasses(2)
	f.requireRuns("failed", "writer")
}

func TestExpiryWaitsForHoldsBeyondAnotherRetentionPeriod(t *testing.T) {
	f := startFixture(t)
	f.saveScript("writer", "job", 0, 0, databasePeer)
	f.advanceClocks(3 * testRetention)
	for _, maintainer := range f.maintainers {
		maintainer.holdClock.fetchTime = func(context.Context) time.Time { return time.Now().Add(-5 * testRetention / 2) }
	}
	f.runMaintenance()
	f.requireRuns("writer")
	requireEqual(t, "queue mark of the waiting run", f.maintainers[0].index.Load().getMark("writer"), "")
	for _, maintainer := range f.maintainers {
		maintainer.holdClock.fetchTime = func(context.Context) time.Time { return time.Now().Add(-time.Hour) }
	}
	f.runMaintenance()
	f.requireRuns()
}

func TestStepsOfALongScriptAreNoRepetitions(t *testing.T) {
	f := startFixture(t)
	log := eventtest.NewLog()
	script := log.AddScript("job", "10.0.0.1").ExitProcess(0)
	for _, name := range []string{"first", "second"} {
		step := log.AddScript("job.apply", "10.0.0.1", "apply").ExitProcess(0)
		step.Script.Caller = script.Script.ID
		f.SaveStream("run", recordingtest.NewStream(name, step))
		f.advanceClocks(testRetention + time.Hour)
	}
	f.SaveStream("run", recordingtest.NewStream("script", script))
	f.runMaintenance()
	status := f.getListedStatus("run")
	requireEqual(t, "HasRepetitions", status.HasRepetitions, false)
	requireEqual(t, "process count", len(f.listScripts(f.newCatalog(), "run")), 3)
	f.expireRuns()
	f.requireRuns()
}
