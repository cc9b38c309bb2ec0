package agent

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/storage/store/storetest"
)

func TestOnlyAGeneratedRunStartsWithOneCopyOfItsRegistration(t *testing.T) {
	cluster := storetest.Start(t)
	a := &Agent{runs: map[string]*run{}, metrics: newMetrics(nil, 0)}
	ctx, cancel := context.WithCancel(t.Context())
	a.uploader = &uploader{ctx: ctx, stores: cluster.NewClient(pki.RoleAgent), logger: slog.Default(), metrics: a.metrics,
		spool: &spool{directory: t.TempDir(), quota: 1 << 20, logger: slog.Default(), metrics: a.metrics}}
	defer a.uploader.goroutines.Wait()
	defer cancel()
	registerScript := func(runName string) <-chan struct{} {
		s := &script{run: a.getRun(runName)}
		s.Script.Run = runName
		return a.saveRegistration(s)
	}
	<-registerScript("first")
	cluster.WaitUntilReplicated()
	a.clocks.results = map[string]probeResult{"store1": {sample: event.ClockSample{Reference: "store1", ErrorBound: 1000}}}
	a.clocks.quorumRoundTrip.Store(int64(30 * time.Millisecond))
	a.clocks.hasQuorum.Store(true)
	cluster.FreezeStore(1)
	cluster.FreezeStore(2)

	named := registerScript("job-20270101-000000-weekly") // the suffix for the zero ID is aaaaaa
	<-registerScript("job-20270101-000000-aaaaaa")
	time.Sleep(2 * maxEarlyDelay) // the agent now knows that the quorum is late
	late := registerScript("job-20270101-000001-aaaaaa")
	cluster.WaitUntil("the near store has all registrations", func() bool { return cluster.GetStatus(0).ObjectCount == 4 })
	if isClosed(named) || isClosed(late) {
		t.Fatalf("without a quorum, a named run was admitted (%t), or one after a late registration (%t)", isClosed(named), isClosed(late))
	}
	cluster.ResumeStore(1)
	<-named
	<-late
}
