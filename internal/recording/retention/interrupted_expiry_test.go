package retention

import (
	"context"
	"errors"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// tombstoneDropper fails every append of a tombstone.
type tombstoneDropper struct{ storerpc.Connection }

func (c tombstoneDropper) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Key.Kind == object.KindTombstone {
		go onResponse(&storerpc.Response{Code: storerpc.CodeDenied}, nil)
	} else {
		c.Connection.Send(request, onResponse)
	}
}

// interruptExpiry leaves "run" as an expiry does that has decided to remove it, and returns what it decided on.
func (f *fixture) interruptExpiry() *quorum.Run {
	t := f.t
	dialer := f.NewDialer(f.IssueIdentity("expirer", pki.RoleAdmin))
	expirer := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return tombstoneDropper{dialer(endpoint)}
	}})
	snapshot, err := expirer.GetRun(f.ctx, "run")
	requireNoError(t, err)
	requireEqual(t, "failure of the expiry", errors.Is(expirer.Expire(f.ctx, snapshot, snapshot.ListObjects()), quorum.ErrDenied), true)
	snapshot, err = f.client.GetRun(f.ctx, "run") // objects belong to the client that listed them
	requireNoError(t, err)
	return snapshot
}

func TestRunThatIsKeptDuringAnInterruptedExpirySurvivesIt(t *testing.T) {
	for name, keepRun := range map[string]func(context.Context, *recording.Catalog) error{
		"pin":  func(ctx context.Context, catalog *recording.Catalog) error { return catalog.PinRun(ctx, "run") },
		"mark": func(ctx context.Context, catalog *recording.Catalog) error { return catalog.MarkFailed(ctx, "run") },
		"combination": func(ctx context.Context, catalog *recording.Catalog) error {
			_, err := catalog.CombineRuns(ctx, "incident", recording.Filter{RunPattern: "*"})
			return err
		},
		"name of a combination": func(ctx context.Context, catalog *recording.Catalog) error {
			_, err := catalog.SealRun(ctx, "earlier")
			return err
		},
		"excluded agent": func(ctx context.Context, catalog *recording.Catalog) error {
			_, err := catalog.SealWithoutAgents(ctx, "earlier", []string{"host"})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveRun("run", 0)
			f.SaveAsAgent("host", "failed", recordingtest.NewStream("passed", recordingtest.NewScript(eventtest.NewLog(), "passed", 1, 0)))
			_, err := f.newCatalog().CombineRuns(f.ctx, "earlier", recording.Filter{RunPattern: "*"}) // before the failure
			requireNoError(t, err)
			f.SaveRun("failed", 1)
			snapshot, catalog, result := f.interruptExpiry(), f.newCatalog(), make(chan error, 1)
			go func() { result <- keepRun(f.ctx, catalog) }()
			f.WaitUntil("the pin is saved", func() bool {
				if len(result) != 0 {
					t.Fatalf("the call returned %v while the expiry could still remove the run", <-result)
				}
				run, err := f.client.GetRun(f.ctx, "run")
				return err == nil && run.HasInterruptedExpiry()
			})
			f.WaitUntilReplicated() // the listing may have shown it on one store only
			f.runMaintenance()
			requireNoError(t, <-result)
			requireNoError(t, f.client.RemoveObjects(f.ctx, snapshot.Streams)) // the expiry resumes
			f.expireRuns()
			f.requireCode("run")
		})
	}
}

func TestRepeatedCombinationCompletesAnInterruptedOne(t *testing.T) {
	f := startFixture(t)
	f.saveScript("failed", "job", 1, 0)
	f.saveScript("passed", "job", 0, 0)
	combineRuns := func() {
		_, err := f.newCatalog().CombineRuns(f.ctx, "", recording.Filter{RunPattern: "*"})
		requireNoError(t, err)
	}
	combineRuns()
	passed, err := f.client.GetRun(f.ctx, "passed")
	requireNoError(t, errors.Join(err, f.client.RemoveObjects(f.ctx, passed.Records)))
	combineRuns()
	f.expireRuns()
	requireEqual(t, "runs", f.listRunNames(f.newCatalog(), recording.Filter{}), []string{"failed", "passed"})
}
