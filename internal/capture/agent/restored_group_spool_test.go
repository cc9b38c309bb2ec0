package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/heldspool"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/testbed/knownissue"
)

// backUpGroup returns a function that restores the group with groupIndex to its present state.
func backUpGroup(t *testing.T, cluster *storetest.Cluster, groupIndex int) (restoreGroup func()) {
	backup, firstIndex := filepath.Join(t.TempDir(), "backup"), groupIndex*quorum.GroupSize
	cluster.WaitUntilReplicated()
	cluster.StopStore(firstIndex)
	if err := os.CopyFS(backup, os.DirFS(cluster.GetDirectory(firstIndex))); err != nil {
		t.Fatal(err)
	}
	cluster.StartStore(firstIndex)
	cluster.WaitUntilCaughtUp()
	return func() {
		for offset := range quorum.GroupSize {
			cluster.EraseStore(firstIndex + offset)
		}
		directory := cluster.GetDirectory(firstIndex)
		if err := errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))); err != nil {
			t.Fatal(err)
		}
		for offset := range quorum.GroupSize {
			cluster.StartStore(firstIndex + offset)
		}
		cluster.WaitUntilCaughtUp()
		cluster.WaitUntilReplicated()
	}
}

// saveOrigins creates runCount runs, each with the stream "origin" and its witness.
func (u *uploader) saveOrigins(t *testing.T, runCount int) (runs []string) {
	for index := range runCount {
		runs = append(runs, fmt.Sprint("run", index))
		writer, err := u.stores.OpenRegistrationStream(runs[index], "origin")
		if err != nil {
			t.Fatal(err)
		}
		_, err = writer.Append(quorum.Segment{Data: []byte{1}})
		err = errors.Join(err, writer.WaitUntilSaved(t.Context(), 1), writer.SaveWitness(t.Context()))
		if writer.Close(); err != nil {
			t.Fatal(err)
		}
	}
	return runs
}

func TestSpoolIsHeldBetweenTheRestoresOfTwoGroups(t *testing.T) {
	const runCount = 16 // so that each group has the stream of some
	cluster := storetest.StartGroups(t, 2, nil)
	u, admin := &uploader{stores: cluster.NewClient(pki.RoleAgent)}, cluster.NewClient(pki.RoleAdmin)
	runs := u.saveOrigins(t, runCount)
	requireAction := func(run, description string, file *spoolFile, expected spoolAction) {
		t.Helper()
		file.origin, file.writeTime = "origin", time.Now()
		if actual := (&stream{uploader: u, run: run}).waitForSpoolAction(t.Context(), file); actual != expected {
			t.Fatalf("the action for %s %s is %d, expected %d", run, description, actual, expected)
		}
	}
	restoreFirst, restoreSecond := backUpGroup(t, cluster, 0), backUpGroup(t, cluster, 1)
	for _, run := range runs {
		if err := admin.Remove(t.Context(), run); err != nil {
			t.Fatal(err)
		}
		requireAction(run, "after its removal", &spoolFile{isRecovered: true}, spoolDiscard)
	}
	restoreFirst()
	heldCount := 0
	for _, run := range runs {
		listing, err := admin.GetRun(t.Context(), run)
		if err != nil {
			t.Fatal(err)
		}
		expected := spoolSend
		if len(listing.Streams) == 0 {
			expected, heldCount = spoolHold, heldCount+1
		}
		requireAction(run, "after the first restore", &spoolFile{isRecovered: true}, expected)
		requireAction(run, "after its release", &spoolFile{isRecovered: true, path: heldspool.ReleasedSuffix}, spoolSend)
		requireAction(run, "of the running agent", &spoolFile{}, spoolSend)
	}
	if heldCount == 0 {
		t.Fatal("the second group has no stream")
	}
	restoreSecond()
	for _, run := range runs {
		requireAction(run, "after the second restore", &spoolFile{isRecovered: true}, spoolSend)
		requireAction(run, "that was held", &spoolFile{isRecovered: true, path: heldspool.HeldSuffix}, spoolSend)
	}
}

func TestHeldSpoolOfAnAbsentStreamStaysHeld(t *testing.T) {
	s := &stream{uploader: &uploader{stores: storetest.StartGroups(t, 2, nil).NewClient(pki.RoleAgent)}, run: "run"}
	for suffix, expected := range map[string]spoolAction{"": spoolSend, heldspool.HeldSuffix: spoolHold, heldspool.ReleasedSuffix: spoolSend} {
		file := &spoolFile{path: "1.segments" + suffix, origin: "origin", writeTime: time.Now(), isRecovered: true}
		if actual := s.waitForSpoolAction(t.Context(), file); actual != expected {
			t.Errorf("the action for %s is %d, expected %d", file.path, actual, expected)
		}
	}
}

func (u *uploader) selectRecoveredAction(t *testing.T, run string) spoolAction {
	file := &spoolFile{origin: "origin", writeTime: time.Now(), isRecovered: true}
	return (&stream{uploader: u, run: run}).waitForSpoolAction(t.Context(), file)
}

func TestSpoolIsKeptBetweenTheRestoresOfThreeGroups(t *testing.T) {
	const runCount = 48 // so that the first group has neither the stream nor the witness of some
	cluster := storetest.StartGroups(t, 3, nil)
	u, admin := &uploader{stores: cluster.NewClient(pki.RoleAgent)}, cluster.NewClient(pki.RoleAdmin)
	runs := u.saveOrigins(t, runCount)
	restoreFunctions := []func(){backUpGroup(t, cluster, 0), backUpGroup(t, cluster, 1), backUpGroup(t, cluster, 2)}
	for _, run := range runs {
		if err := admin.Remove(t.Context(), run); err != nil {
			t.Fatal(err)
		}
		if action := u.selectRecoveredAction(t, run); action != spoolDiscard {
			t.Fatalf("the action for %s after its removal is %d, expected %d", run, action, spoolDiscard)
		}
	}
	for index, restoreGroup := range restoreFunctions {
		restoreGroup()
		for _, run := range runs {
			if action := u.selectRecoveredAction(t, run); action == spoolDiscard || action == spoolHold && index == len(restoreFunctions)-1 {
				t.Fatalf("the action for %s after %d restores is %d", run, index+1, action)
			}
		}
	}
}

// An expiry and earlier releases remove a run in this way.
func TestSpoolIsDiscardedAfterARemovalWithoutMarkers(t *testing.T) {
	cluster := storetest.StartGroups(t, 3, nil)
	u, admin := &uploader{stores: cluster.NewClient(pki.RoleAgent)}, cluster.NewClient(pki.RoleAdmin)
	run := u.saveOrigins(t, 1)[0]
	listing, err := admin.GetRun(t.Context(), run)
	if err == nil {
		err = admin.RemoveObjects(t.Context(), listing.ListObjects())
	}
	if err != nil {
		t.Fatal(err)
	}
	if action := u.selectRecoveredAction(t, run); action != spoolDiscard {
		t.Errorf("the action is %d, expected %d", action, spoolDiscard)
	}
}

func TestSpoolThatIsSentBetweenTwoRestoresOutlastsTheSecond(t *testing.T) {
	const runCount = 48 // so that the second group gets the new stream of some
	cluster := storetest.StartGroups(t, 2, nil)
	u := &uploader{stores: cluster.NewClient(pki.RoleAgent)}
	runs := u.saveOrigins(t, runCount)
	restoreFirst, restoreSecond := backUpGroup(t, cluster, 0), backUpGroup(t, cluster, 1)
	restoreFirst()
	sentRuns := slices.DeleteFunc(runs, func(run string) bool { return u.selectRecoveredAction(t, run) != spoolSend })
	for _, run := range sentRuns {
		writer, err := u.stores.OpenUniqueStream(run, "spooled")
		if err != nil {
			t.Fatal(err)
		}
		_, err = writer.Append(quorum.Segment{Data: []byte{1}})
		err = errors.Join(err, writer.WaitUntilSaved(t.Context(), 1))
		if writer.Close(); err != nil {
			t.Fatal(err)
		}
	}
	restoreSecond()
	var checkErr error
	for _, run := range sentRuns {
		if state, err := u.stores.GetStreamState(t.Context(), run, "spooled"); err != nil {
			t.Fatal(err)
		} else if state != quorum.StreamPresent {
			checkErr = fmt.Errorf("the spooled stream of %s is absent after the second restore", run)
		}
	}
	knownissue.ExpectFailure(t, "spool-lost-between-restores", "is absent", checkErr)
}
