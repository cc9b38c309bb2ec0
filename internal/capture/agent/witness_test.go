package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

// startUploader returns an agent that only saves, and the function that stops it.
func startUploader(t *testing.T, client *quorum.Client, spoolDirectory string) (*Agent, func()) {
	a := &Agent{runs: map[string]*run{}, metrics: newMetrics(nil, 0)}
	ctx, cancel := context.WithCancel(t.Context())
	a.uploader = &uploader{ctx: ctx, stores: client, logger: slog.Default(), metrics: a.metrics,
		spool: &spool{directory: spoolDirectory, quota: 1 << 20, logger: slog.Default(), metrics: a.metrics}}
	if err := a.uploader.recoverWitnesses(); err != nil {
		t.Fatal(err)
	}
	stopUploader := func() {
		cancel()
		a.uploader.goroutines.Wait()
	}
	t.Cleanup(stopUploader)
	return a, stopUploader
}

func TestWitnessIsSavedOnceASecondGroupHasReturned(t *testing.T) {
	t.Run("by the same agent", func(t *testing.T) { checkDelayedWitness(t, false) })
	t.Run("by the next agent", func(t *testing.T) { checkDelayedWitness(t, true) })
}

func checkDelayedWitness(t *testing.T, isRestarted bool) {
	cluster := storetest.StartGroups(t, 2, nil)
	client, spoolDirectory := cluster.NewClient(pki.RoleAgent), t.TempDir()
	a, stopUploader := startUploader(t, client, spoolDirectory)
	probeStores := func() {
		for _, name := range client.GetStoreNames() {
			_, _ = client.GetStatus(t.Context(), name) // the client notes the result
		}
	}
	for index := range quorum.GroupSize {
		cluster.StopStore(quorum.GroupSize + index)
	}
	probeStores()
	admissions := a.getRun("nightly").admissions
	admissions.addUpload(&upload{segments: [][]byte{{1}}})
	<-admissions.notifyWhenSaved()
	if isRestarted {
		stopUploader()
		startUploader(t, client, spoolDirectory)
	}
	for index := range quorum.GroupSize {
		cluster.StartStore(quorum.GroupSize + index)
	}
	admin := cluster.NewClient(pki.RoleAdmin)
	cluster.WaitUntil("the run has a witness, and the spool has none", func() bool {
		probeStores()
		listed, err := admin.GetRun(t.Context(), "nightly")
		spooled, _ := filepath.Glob(filepath.Join(spoolDirectory, "*"+witnessSuffix))
		return err == nil && len(listed.Records) == 1 && len(spooled) == 0
	})
}
