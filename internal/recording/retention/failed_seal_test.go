package retention

import (
	"errors"
	"slices"
	"strings"
	"sync"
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

// interceptedConnection sends each request once beforeSend has returned.
type interceptedConnection struct {
	storerpc.Connection
	beforeSend func(*storerpc.Request)
}

func (c interceptedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	go func() {
		c.beforeSend(request)
		c.Connection.Send(request, onResponse)
	}()
}

func TestCombinationThatRacesARemovalKeepsNoRemainder(t *testing.T) {
	isCoverageKey := func(key object.Key) bool { return strings.HasPrefix(key.Name, "coverage1/") }
	for name, test := range map[string]struct {
		role           pki.Role // a reader may remove nothing
		followsRemoval func(object.Key) bool
	}{
		"before the manifest is read":  {pki.RoleReader, func(key object.Key) bool { return key.Kind == object.KindBlob }},
		"before the coverage is saved": {pki.RoleAdmin, isCoverageKey},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			script := recordingtest.NewScript(eventtest.NewLog(), "run", 3, 1)
			f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, 10, 10))
			f.openRecording(f.newCatalog(), "run")
			f.WaitUntilReplicated()
			var removalErr error
			removeOnce := sync.OnceFunc(func() {
				removalErr = f.newCatalog().RemoveRun(f.ctx, "run", false)
				f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "second"}).AddScript(script).AddEvents(script, 10, len(script.Events), 10))
			})
			dialer := f.NewDialer(f.IssueIdentity("sealer", test.role))
			client := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
				return interceptedConnection{dialer(endpoint), func(request *storerpc.Request) {
					if test.followsRemoval(request.Key) {
						removeOnce()
					}
				}}
			}})
			_, err := recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir()}).CombineRuns(f.ctx, "all", recording.Filter{RunPattern: "run"})
			if !errors.Is(err, quorum.ErrNotFound) { // the stores may have deleted the manifest by then
				requireError(t, err, quorum.ErrExpiring.Error())
			}
			requireNoError(t, removalErr)
			run, err := f.client.GetRun(f.ctx, "run")
			requireNoError(t, err)
			isCoverage := func(record quorum.Object) bool { return isCoverageKey(record.Key) }
			requireEqual(t, "whether the run has a coverage record", slices.ContainsFunc(run.Records, isCoverage), false)
			f.runMaintenance()
			requireEqual(t, "objects", f.countObjects(), map[string]int{})
		})
	}
}
