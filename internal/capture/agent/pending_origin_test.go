package agent

import (
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/storage/store/storetest"
)

func TestScriptThatMovesKeepsNoOriginOfEarlierScripts(t *testing.T) {
	a := newUploadingAgent(t.Context(), t, storetest.StartGroups(t, 1, nil))
	earlier := a.getRun("run")
	earlier.events.origin.Store(new("earlier"))
	earlier.wasReset.Store(true)
	a.options.Stores = a.uploader.stores
	a.lease.unsavedTimes, a.isDraining = map[*time.Time]bool{}, true
	s := &script{
		pathPrefix: filepath.Join(t.TempDir(), "script"), run: earlier, pending: &pendingRegistration{},
		processes: map[*ring.Process]*process{}, stateLog: stateLog{spareCount: 1},
	}
	s.Script.Run = "run"
	s.saveLatestOrigin()
	a.resolvePending(s)
	<-s.run.admissions.notifyWhenSaved()
	origin := s.run.admissions.origin.Load()
	if actual := s.getLatestOrigin(); actual != *origin {
		t.Errorf("the next agent would resume with the origin %q, expected %q", actual, *origin)
	}
	if actual := s.run.events.origin.Load(); *actual != *origin {
		t.Errorf("the origin of the events is %q, expected %q", *actual, *origin)
	}
}
