package agent

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// newUploadingAgent returns an agent that can only save streams, until ctx ends.
func newUploadingAgent(ctx context.Context, t *testing.T, cluster *storetest.Cluster) *Agent {
	a := &Agent{runs: map[string]*run{}, metrics: newMetrics(nil, 0), tasks: make(chan func(), 1024)}
	a.uploader = &uploader{ctx: ctx, stores: cluster.NewClient(pki.RoleAgent), logger: slog.Default(), metrics: a.metrics, encoderSlots: make(chan struct{}, 1),
		spool: &spool{directory: t.TempDir(), quota: 1 << 20, logger: slog.Default(), metrics: a.metrics}}
	t.Cleanup(a.uploader.goroutines.Wait)
	return a
}

func eraseSecondGroup(cluster *storetest.Cluster) {
	for _, changeStore := range []func(index int){cluster.EraseStore, cluster.StartStore} {
		for index := range quorum.GroupSize {
			changeStore(quorum.GroupSize + index)
		}
	}
	cluster.WaitUntilCaughtUp()
}

func TestEachRegistrationLeavesATraceAfterTheLossOfAGroup(t *testing.T) {
	const runCount = 16
	cluster := storetest.StartGroups(t, 2, nil)
	admin, a := cluster.NewClient(pki.RoleAdmin), newUploadingAgent(t.Context(), t, cluster)
	for index := range runCount {
		a.getRun(fmt.Sprint("run", index)).admissions.addUpload(&upload{segments: [][]byte{{1}}})
	}
	countRuns := func(objectCount int) int {
		runs, _, _ := admin.ListRuns(t.Context())
		return len(slices.DeleteFunc(runs, func(run *quorum.Run) bool { return len(run.ListObjects()) != objectCount }))
	}
	testcluster.WaitUntil(t, "each run has a stream and a witness", func() bool { return countRuns(2) == runCount })
	cluster.WaitUntilReplicated()
	eraseSecondGroup(cluster)
	if runs, _, err := admin.ListRuns(t.Context()); len(runs) != runCount {
		t.Errorf("%d runs have an object left, expected %d; error: %v", len(runs), runCount, err)
	}
	if err := a.uploader.stores.PutRecord(t.Context(), "run", storerpc.WitnessPrefix+"other stream", nil); !errors.Is(err, quorum.ErrDenied) {
		t.Errorf("the witness of another agent's stream gives the error %v, expected %v", err, quorum.ErrDenied)
	}
}

func TestRegistrationsAndRefusalsAreInTheGroupOfTheRunsRecords(t *testing.T) {
	const runCount = 24
	cluster := storetest.StartGroups(t, 2, nil)
	admin := cluster.NewClient(pki.RoleAdmin)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	a := newUploadingAgent(ctx, t, cluster)
	for index := range runCount {
		name := fmt.Sprint("run", index)
		a.saveRefusal(name, refusalStreamPrefix+"0123", &upload{segments: [][]byte{{1}}})
		saved := a.runs[name]
		saved.admissions.addUpload(&upload{segments: [][]byte{{1}}})
		<-saved.refusals[0].notifyWhenSaved()
		<-saved.admissions.notifyWhenSaved()
		if err := admin.PutRecord(ctx, name, "record", nil); err != nil {
			t.Fatal(err)
		}
	}
	cancel()
	a.uploader.goroutines.Wait()
	eraseSecondGroup(cluster)
	runs, _, err := admin.ListRuns(t.Context())
	if err != nil || !slices.ContainsFunc(runs, func(listed *quorum.Run) bool { return len(listed.Streams) > 0 }) {
		t.Fatalf("none of the %d listed runs has a stream; error: %v", len(runs), err)
	}
	for _, listed := range runs {
		listed.Records = slices.DeleteFunc(listed.Records, func(record quorum.Object) bool { return storerpc.IsWitness(record.Key) })
		if len(listed.Streams) != 2*len(listed.Records) {
			t.Errorf("run %s has %d streams and %d records left, expected all or none", listed.Name, len(listed.Streams), len(listed.Records))
		}
	}
}

func TestScriptsAreAdmittedWhileOneOfTwoGroupsIsDown(t *testing.T) {
	const runCount = 16
	cluster := storetest.StartGroups(t, 2, nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	a := newUploadingAgent(ctx, t, cluster)
	a.options.Stores, a.options.AdmissionTimeout = a.uploader.stores, time.Second
	a.clocks = clockProber{timeout: time.Minute, results: map[string]probeResult{}}
	addSegment := func(s *stream) <-chan struct{} {
		s.addUpload(&upload{segments: [][]byte{{1}}})
		return s.notifyWhenSaved()
	}
	for index := range runCount {
		<-addSegment(a.getRun(fmt.Sprint("open", index)).admissions)
	}
	for index := range quorum.GroupSize {
		cluster.StopStore(quorum.GroupSize + index)
	}
	for _, open := range a.runs { // before the agent has noticed the outage
		addSegment(open.admissions)
	}
	a.uploader.goroutines.Go(func() { a.clocks.probeStores(ctx, a.options.Stores) })
	for _, prefix := range []string{"open", "new"} {
		for index := range runCount {
			r := a.getRun(fmt.Sprint(prefix, index))
			select {
			case <-addSegment(r.admissions):
			case <-ctx.Done():
				t.Fatalf("the registration of run %s is not saved", r.name)
			}
			if prefix == "new" {
				saved := addSegment(r.events)
				testcluster.WaitUntil(t, "the events are saved", func() bool { return isClosed(saved) })
			}
		}
	}
}

func TestEventsMoveToAnotherGroupWhileTheirsIsFrozen(t *testing.T) {
	const runCount = 32
	cluster := storetest.StartGroups(t, 2, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	a := newUploadingAgent(ctx, t, cluster)
	saveSegments := func(afterAdding func()) {
		var confirmations []<-chan struct{}
		for index := range runCount {
			events, content := a.getRun(fmt.Sprint("run", index)).events, []byte(rand.Text())
			a.runs[events.run].scripts[nil] = true // keeps the run open
			events.addUpload(&upload{segments: [][]byte{{1}}, blobs: []*blob{{hash: sha256.Sum256(content), content: content}}})
			confirmations = append(confirmations, events.notifyWhenSaved())
		}
		afterAdding()
		for _, saved := range confirmations {
			testcluster.WaitUntil(t, "the events are saved", func() bool { return isClosed(saved) })
		}
	}
	saveSegments(func() {})
	for index := range quorum.GroupSize {
		cluster.FreezeStore(quorum.GroupSize + index)
		defer cluster.ResumeStore(quorum.GroupSize + index)
	}
	saveSegments(func() {
		for _, store := range cluster.Groups[1].Stores {
			a.uploader.stores.SetStoreDown(store.Name, true)
		}
	})
}

func TestStreamsLeaveAFullGroup(t *testing.T) {
	const runCount = 16
	cluster := storetest.StartGroups(t, 2, func(index int, options *store.Options) {
		if index < quorum.GroupSize {
			options.MaxStoredBytes = 10000
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	a, admin := newUploadingAgent(ctx, t, cluster), cluster.NewClient(pki.RoleAdmin)
	probeStores := func() {
		for _, name := range a.uploader.stores.GetStoreNames() {
			if _, err := a.uploader.stores.GetStatus(ctx, name); err != nil {
				t.Fatal(err)
			}
		}
	}
	probeStores()
	for index := range runCount {
		if err := admin.PutRecord(ctx, fmt.Sprint("filler", index), "record", make([]byte, 20000)); err != nil {
			t.Log(err) // the group may have refused it already
		}
		cluster.WaitUntilReplicated()
	}
	var confirmations []<-chan struct{}
	for index := range runCount { // before the agent knows that the group is full
		name := fmt.Sprint("run", index)
		a.saveRefusal(name, refusalStreamPrefix+"0123", &upload{segments: [][]byte{{1}}})
		r := a.runs[name]
		r.events.addUpload(&upload{segments: [][]byte{{1}}})
		confirmations = append(confirmations, r.events.notifyWhenSaved(), r.refusals[0].notifyWhenSaved())
	}
	isUnsaved := func(saved <-chan struct{}) bool { return !isClosed(saved) }
	testcluster.WaitUntil(t, "some upload is saved", func() bool { return slices.ContainsFunc(confirmations, isClosed) })
	probeStores()
	testcluster.WaitUntil(t, "all are saved", func() bool { return !slices.ContainsFunc(confirmations, isUnsaved) })
}
