package agent

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func TestRegistrationsAndRefusalsAreInTheGroupOfTheRunsRecords(t *testing.T) {
	const runCount = 24
	cluster := storetest.StartGroups(t, 2, nil)
	admin := cluster.NewClient(pki.RoleAdmin)
	a := &Agent{runs: map[string]*run{}, metrics: newMetrics(nil, 0)}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	a.uploader = &uploader{ctx: ctx, stores: cluster.NewClient(pki.RoleAgent), logger: slog.Default(), metrics: a.metrics,
		spool: &spool{directory: t.TempDir(), quota: 1 << 20, logger: slog.Default(), metrics: a.metrics}}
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
	for _, changeStore := range []func(index int){cluster.EraseStore, cluster.StartStore} {
		for index := range quorum.GroupSize {
			changeStore(quorum.GroupSize + index)
		}
	}
	cluster.WaitUntilCaughtUp()
	runs, _, err := admin.ListRuns(t.Context())
	if err != nil || len(runs) == 0 {
		t.Fatalf("%d runs are listed, with error %v", len(runs), err)
	}
	for _, listed := range runs {
		if len(listed.Streams) != 2 || len(listed.Records) != 1 {
			t.Errorf("run %s has %d streams and %d records left, expected all or none", listed.Name, len(listed.Streams), len(listed.Records))
		}
	}
}
