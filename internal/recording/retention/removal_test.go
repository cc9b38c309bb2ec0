package retention

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func (f *fixture) combineRuns(name, pattern string) recording.Summary {
	f.t.Helper()
	summary, err := f.newCatalog().CombineRuns(f.ctx, name, recording.Filter{RunPattern: pattern})
	requireNoError(f.t, err)
	return summary
}

func TestRemovalReleasesTheRunsOfACombination(t *testing.T) {
	for name, testCase := range map[string]struct{ removed, expected []string }{
		"one of two names": {[]string{"incident"}, []string{"again", "cron-bad", "cron-good", "cron-other"}},
		"both names":       {[]string{"incident", "again"}, []string{"cron-bad"}},
		"failed run":       {[]string{"cron-bad"}, nil},
		"passing run":      {[]string{"cron-other"}, []string{"cron-bad", "cron-good"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			for run, exitCode := range map[string]int{"cron-good": 0, "cron-other": 0, "cron-bad": 1} {
				f.saveScript(run, "job", exitCode, 0)
			}
			f.combineRuns("again", "cron-*")
			id := f.combineRuns("incident", "cron-*").Recording
			for _, removed := range testCase.removed {
				requireNoError(t, f.newCatalog().RemoveRun(f.ctx, removed, false))
			}
			f.expireRuns()
			f.requireRuns(testCase.expected...)
			// The manifest has the command lines of all three.
			f.WaitUntil("the manifest exists only if a name needs it", func() bool {
				return (f.client.ReadBlob(f.ctx, quorum.Hash(id), io.Discard) == nil) == slices.Contains(testCase.expected, "again")
			})
		})
	}
}

func TestLaterRunDoesNotTakeTheNameOfACombination(t *testing.T) {
	f := startFixture(t)
	f.saveScript("cron-good", "good", 0, 0)
	f.saveScript("cron-bad", "bad", 1, time.Second)
	f.combineRuns("incident", "cron-*")
	catalog := f.newCatalog()
	f.saveScript("incident", "later", 0, 0)
	f.requireRuns("cron-bad", "cron-good", "incident", "incident")
	requireEqual(t, "scripts", f.listScripts(catalog, "incident"), []string{"good", "bad"})
	f.expireRuns()
	f.requireRuns("cron-bad", "cron-good", "incident")
	requireEqual(t, "scripts after the later run has expired", f.listScripts(catalog, "incident"), []string{"good", "bad"})

	f.saveScript("incident", "last", 0, 0)
	requireNoError(t, catalog.RemoveRun(f.ctx, "incident", false))
	requireEqual(t, "scripts after the combination is removed", f.listScripts(catalog, "incident"), []string{"last"})
}

// startWriter returns a client whose first write of a record, link or stream waits for removeRun.
func (f *fixture) startWriter(removeRun func()) *quorum.Client {
	dialer, removeOnce := f.NewDialer(f.IssueIdentity("writer", pki.RoleAdmin)), sync.OnceFunc(removeRun)
	return f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return delayedWriter{dialer(endpoint), removeOnce}
	}})
}

type delayedWriter struct {
	storerpc.Connection
	beforeWrite func()
}

func (c delayedWriter) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	go func() {
		if request.Method == storerpc.MethodAppend && len(request.Payload) > 0 {
			c.beforeWrite()
		}
		c.Connection.Send(request, onResponse)
	}()
}

func TestWriterThatRacesARemovalLeavesNothing(t *testing.T) {
	newCatalog := func(f *fixture, client *quorum.Client) *recording.Catalog {
		return recording.NewCatalog(recording.Options{Client: client, CacheDirectory: f.t.TempDir(), LargeRunSize: 1})
	}
	writers := map[string]func(f *fixture, client *quorum.Client) error{
		"seal": func(f *fixture, client *quorum.Client) error {
			_, err := newCatalog(f, client).SealRun(f.ctx, "run")
			return err
		},
		"pack": func(f *fixture, client *quorum.Client) error {
			_, err := f.newCatalog().SealRun(f.ctx, "run")
			run, runErr := client.GetRun(f.ctx, "run")
			requireNoError(f.t, errors.Join(err, runErr))
			catalog, status := newCatalog(f, client), recording.DescribeRun(run)
			publisher := recording.NewPublisher(catalog, nil, slog.New(slog.DiscardHandler))
			publications := publisher.ListPublications(run, &status)
			requireEqual(f.t, "publication count", len(publications), 1)
			return publisher.PublishRecordings(f.ctx, publications, time.Now())
		},
	}
	for name, write := range writers {
		for _, isReused := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, name reused %t", name, isReused), func(t *testing.T) {
				f := startFixture(t)
				f.SaveRun("run", 1)
				f.WaitUntilReplicated()
				var removalErr error
				err := write(f, f.startWriter(func() { removalErr = f.client.Remove(f.ctx, "run") }))
				requireNoError(t, errors.Join(err, removalErr))
				requireEqual(t, "whether the writer left objects", f.countObjects()["run"] > 0, true)
				expected := map[string]int{}
				if isReused {
					f.saveScript("run", "later", 0, 0)
					requireEqual(t, "scripts, without one for a loss", f.listScripts(f.newCatalog(), "run"), []string{"later"})
					expected["run"] = 4
				}
				f.runMaintenance()
				requireEqual(t, "objects", f.countObjects(), expected)
			})
		}
	}
}

func TestLinkOfAnAgentThatRacesARemovalIsCollected(t *testing.T) {
	f := startFixture(t)
	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "registration"}).AddScript(eventtest.NewLog().AddScript("job", "10.0.0.1")))
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "run", false))
	payload := []byte("payload")
	blob := quorum.Blob{Hash: sha256.Sum256(payload), Open: quorum.NewBytesContent(payload)}
	requireNoError(t, f.NewClient(pki.RoleAgent).SaveBlobs(f.ctx, "run", "stream/", []quorum.Blob{blob}))
	f.runMaintenance()
	f.WaitUntil("the payload is deleted", func() bool { return errors.Is(f.client.ReadBlob(f.ctx, blob.Hash, io.Discard), quorum.ErrNotFound) })
}

func TestRestOfARemovedScriptIsRemovedWhenItEnds(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		for _, run := range []string{"removed", "reused"} {
			script := recordingtest.NewScript(eventtest.NewLog(), "script", 8, 0)
			f.SaveStream(run, (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, 10, 10))
			requireNoError(t, f.newCatalog().RemoveRun(f.ctx, run, false))
			f.SaveStream(run, (&recordingtest.StreamBuilder{Name: "second"}).AddScript(script).AddEvents(script, 10, len(script.Events), 10))
		}
		f.saveScript("reused", "later", 1, 0)
		f.runMaintenance()
		requireEqual(t, "objects", f.countObjects(), map[string]int{"reused": 4})
		requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "reused"), []string{"later"})
	})
}

// The agent was killed before it learned that the end was saved.
func TestRepeatedEndOfARemovedScriptIsRemoved(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		for _, run := range []string{"sealed", "unsealed"} {
			script := f.SaveRun(run, 1)
			if run == "sealed" {
				f.openRecording(f.newCatalog(), run)
			}
			requireNoError(t, f.newCatalog().RemoveRun(f.ctx, run, false))
			f.SaveStream(run, (&recordingtest.StreamBuilder{Name: "second"}).AddScript(script).AddEvents(script, 10, len(script.Events), 10))
		}
		f.runMaintenance()
		requireEqual(t, "objects", f.countObjects(), map[string]int{})
	})
}

func TestStreamWithoutScriptsRevivesNoRemovedRun(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		for _, run := range []string{"removed", "reused"} {
			f.SaveRun(run, 1)
			requireNoError(t, f.newCatalog().RemoveRun(f.ctx, run, false))
			f.SaveStream(run, (&recordingtest.StreamBuilder{Name: "heartbeat"}).AddSegment(segment.Metadata{}))
		}
		f.saveScript("reused", "later", 0, 0)
		f.advanceClocks(time.Minute)
		f.runMaintenance()
		f.requireRuns("reused")
		requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "reused"), []string{"later"})
	})
}

// saveRemainder removes a run while its script is running, and saves the events from firstIndex on.
func (f *fixture) saveRemainder(run string, firstIndex int) {
	f.t.Helper()
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 8, 0)
	f.SaveStream(run, (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, firstIndex, 10))
	requireNoError(f.t, f.newCatalog().RemoveRun(f.ctx, run, false))
	f.SaveStream(run, (&recordingtest.StreamBuilder{Name: "second"}).AddScript(script).AddEvents(script, firstIndex, len(script.Events), 10))
}

func TestRestOfARemovedScriptIsRemovedWhileItsNameIsInUse(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f := startFixture(t)
		f.saveRemainder("reused", 10)
		f.saveRemainder("without saved events", 0)
		f.advanceClocks(time.Minute)
		var expected []string
		for index := range 4 { // the run changes in each pass, so it is never sealed
			expected = append(expected, fmt.Sprint("later", index))
			f.saveScript("reused", expected[index], 0, time.Duration(index)*time.Second)
			f.WaitUntilReplicated()
			for _, maintainer := range f.maintainers {
				_, err := maintainer.runPass(f.ctx)
				requireNoError(t, err)
			}
		}
		requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "reused"), expected)
		f.runMaintenance()
		f.requireRuns("reused")
	})
}

func TestFailedCombinationKeepsTheRestOfARemovedScript(t *testing.T) {
	f := startFixture(t)
	f.saveRemainder("job-removed", 10)
	f.saveScript("job-bad", "bad", 1, 0)
	id := f.combineRuns("incident", "job-*").Recording
	f.runMaintenance()
	f.openRecording(f.newCatalog(), id.String())
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "incident", false))
	f.runMaintenance()
	f.requireRuns("job-bad")
}
