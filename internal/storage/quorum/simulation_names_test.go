package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

// Each schedule of the retention simulation has one of these actors, which use a name more than once.

func (s *retentionSimulation) setNameCheck(check func(*quorum.Client) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkNames = check
}

// saveStart saves the start of a script without peers that ends at 2*index minutes on its host's clock.
func saveStart(a actor, run string, index, exitCode int) {
	offset := time.Duration(index) * 2 * time.Minute
	script := eventtest.NewLog().AddScript("job", "10.0.0.1").ExitProcess(exitCode)
	script.Script.ID[0], script.Script.ID[1], script.Script.StartTime = byte(index), byte(len(run)), script.Script.StartTime.Add(offset)
	script.Key.Script = script.Script.ID
	for eventIndex := range script.Events { // otherwise the offset would be a step of the wall clock
		script.Events[eventIndex].Time += int64(offset)
	}
	saveEvents(a, run, &recordingtest.StreamBuilder{Name: fmt.Sprint("start", index), Time: script.Script.StartTime}, script, 0, len(script.Events), "job")
}

func checkStreams(ctx context.Context, checker *quorum.Client, name string, expected ...string) error {
	run, err := checker.GetRun(ctx, name)
	if err == nil && !slices.EqualFunc(run.Streams, expected, func(stream quorum.Object, name string) bool { return stream.Name == name }) {
		return fmt.Errorf("run %q has %d streams, expected %q", name, len(run.Streams), expected)
	}
	return err
}

// combineAndRelease records a run under the name of a combination, and then removes the combination's failed run.
func (s *retentionSimulation) combineAndRelease(a actor) {
	catalog := s.newCatalog(pki.Principal{Name: "combiner", Role: pki.RoleAdmin}, 0)
	saveStart(a, "member-bad", 0, 1)
	saveStart(a, "member-good", 1, 0)
	var combined, named recording.Summary
	a.retry(func() (err error) {
		combined, err = catalog.CombineRuns(a.ctx, "incident", recording.Filter{RunPattern: "member-*"})
		return err
	})
	saveStart(a, "incident", 2, 0)
	a.retry(func() (err error) {
		if named, err = catalog.SealRun(a.ctx, "incident"); err == nil && named.GapCount > 0 { // it is not verified
			return errSimulatedFailure
		}
		return err
	})
	a.retry(func() error { return catalog.RemoveRun(a.ctx, "member-bad", false) }, recording.ErrNotFound)
	s.setNameCheck(func(checker *quorum.Client) error {
		if !slices.Equal(named.Runs, combined.Runs) {
			return fmt.Errorf("the name of the combination of %q stood for %q", combined.Runs, named.Runs)
		}
		return errors.Join(checkStreams(s.ctx, checker, "member-good"), checkStreams(s.ctx, checker, "incident"))
	})
}

// reuseName starts a script three times under one name, and the second start fails.
func (s *retentionSimulation) reuseName(a actor) {
	for index := range 3 {
		saveStart(a, "cron", index, index%2)
	}
	s.setNameCheck(func(checker *quorum.Client) error { return checkStreams(s.ctx, checker, "cron", "start1") })
}

// pinBeforeLaterStarts pins a run after its first start, which then keeps its recording while two more expire.
func (s *retentionSimulation) pinBeforeLaterStarts(a actor) {
	catalog := s.newCatalog(pki.Principal{Name: "pinner", Role: pki.RoleReader}, 0)
	var pinned recording.Summary
	saveStart(a, "cron", 0, 0)
	isPinned := a.retry(func() error { return catalog.PinRun(a.ctx, "cron") }, recording.ErrNotFound) && a.retry(func() (err error) {
		if pinned, err = catalog.SealRun(a.ctx, "cron"); err == nil && pinned.GapCount > 0 {
			return errors.New("the recording is not verified")
		}
		return err
	})
	saveStart(a, "cron", 1, 0)
	saveStart(a, "cron", 2, 0)
	s.setNameCheck(func(checker *quorum.Client) error {
		if !isPinned { // the start had expired
			return nil
		}
		return errors.Join(checkStreams(s.ctx, checker, "cron", "start0"), checker.ReadBlob(s.ctx, quorum.Hash(pinned.Recording), io.Discard))
	})
}

// sealRepeatedly seals a pinned run after each start.
func (s *retentionSimulation) sealRepeatedly(a actor) {
	const startCount, maxManifestCount = 16, 14
	catalog := s.newCatalog(pki.Principal{Name: "sealer", Role: pki.RoleReader}, 0)
	for index := range startCount {
		if saveStart(a, "cron", index, 0); index == 0 {
			a.retry(func() error { return catalog.PinRun(a.ctx, "cron") }, recording.ErrNotFound)
		}
		a.retry(func() error {
			_, err := catalog.SealRun(a.ctx, "cron")
			return err
		}, recording.ErrNotFound)
	}
	s.setNameCheck(func(checker *quorum.Client) error {
		run, err := checker.GetRun(s.ctx, "cron")
		if err != nil {
			return err
		}
		manifests := slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { return !strings.Contains(listed.Name, "/manifest/") })
		if len(manifests) > maxManifestCount {
			return fmt.Errorf("%d starts have %d manifests, expected at most %d", startCount, len(manifests), maxManifestCount)
		}
		return nil
	})
}

func TestPinnedNameSimulation(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, runSchedules(t, *retentionScheduleCount/3, func(index int) error {
		return runRetentionSchedule(getSelectedSeed(index), directory, (*retentionSimulation).pinBeforeLaterStarts)
	}))
}
