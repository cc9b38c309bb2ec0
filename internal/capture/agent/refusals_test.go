package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

// writeOldRefusal returns an agent that is not running, and a valid file in its second directory that no client can still be writing.
func writeOldRefusal(t *testing.T) (a *Agent, path string) {
	a = &Agent{logger: slog.Default(), metrics: newMetrics(nil, 0), tasks: make(chan func(), 1)}
	a.refusalDirectories[0].path, a.refusalDirectories[1].path = t.TempDir(), t.TempDir()
	path, oldTime := filepath.Join(a.refusalDirectories[1].path, "refusal"), time.Now().Add(-2*incompleteRefusalTimeout)
	content, err := (&admission.Refusal{Version: admission.Version, Script: event.Script{Run: "run", Name: "script"}}).Encode()
	if err := errors.Join(err, os.WriteFile(path, content, 0o600), os.Chtimes(path, oldTime, oldTime)); err != nil {
		t.Fatal(err)
	}
	return a, path
}

// runInOwnProcess runs the calling test in a child, and returns false there. Other tests leave goroutines and finalizers that use descriptors.
func runInOwnProcess(t *testing.T) (hasRun bool) {
	const variable = "REPRISE_TEST_IS_CHILD"
	if os.Getenv(variable) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	child.Env = append(os.Environ(), variable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
	return true
}

func TestRefusalOutlastsAShortageOfDescriptors(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	a, _ := writeOldRefusal(t)
	var limit syscall.Rlimit
	lowestFree, err := syscall.Dup(0)
	if err := errors.Join(err, syscall.Close(lowestFree), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	for freeCount := range 2 { // the open of the directory fails, and then that of the file
		err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(lowestFree + freeCount), Max: limit.Max})
		hasBacklog := a.collectRefusals(&a.refusalDirectories[1])
		if err := errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
			t.Fatal(err)
		}
		if !hasBacklog && len(a.tasks) == 0 {
			t.Errorf("with %d free descriptors the scan found no refusal and reported no backlog", freeCount)
		}
	}
	if a.collectRefusals(&a.refusalDirectories[1]); len(a.tasks) != 1 {
		t.Errorf("%d refusals are being saved, expected 1", len(a.tasks))
	}
}

func TestSavedRefusalIsRemovedFromTmpfsAfterTheDiskHasFailed(t *testing.T) {
	a, path := writeOldRefusal(t)
	a.refusalDirectories[0].path = os.DevNull // ENOTDIR, in place of EROFS
	a.removeRefusalFiles(filepath.Base(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("stat of the second copy returned %v, expected ErrNotExist", err)
	}
}

// hookedWriter calls itself with each write.
type hookedWriter func()

func (w hookedWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// A flush follows its scan with a task, which has to come after that of each refusal that the scan skipped.
func TestRefusalIsSubmittedBeforeAScanSkipsItsCopy(t *testing.T) {
	a, path := writeOldRefusal(t)
	if err := os.Link(path, filepath.Join(a.refusalDirectories[0].path, filepath.Base(path))); err != nil {
		t.Fatal(err)
	}
	a.logger = slog.New(slog.NewTextHandler(hookedWriter(func() { // in the middle of the first scan
		if a.collectRefusals(&a.refusalDirectories[1]); len(a.tasks) != 1 {
			t.Errorf("%d refusals are submitted after the second scan, expected 1", len(a.tasks))
		}
	}), nil))
	a.collectRefusals(&a.refusalDirectories[0])
}

func TestRemovedRefusalDoesNotReturnInAnAddedGroup(t *testing.T) {
	const runCount = 24 // so that the added group is selected for some
	cluster := storetest.StartGroups(t, 2, nil)
	admin, identity := cluster.NewClient(pki.RoleAdmin), cluster.IssueIdentity("host", pki.RoleAgent)
	newClient := func(groups []quorum.Group) *quorum.Client {
		return cluster.NewConfiguredClient(quorum.Config{Groups: groups, Identity: identity, Timeout: storetest.Timeout})
	}
	for index := range runCount {
		runName, name := fmt.Sprint("run", index), refusalStreamPrefix+"0123"
		for groupCount := 1; groupCount <= 2; groupCount++ {
			a := &Agent{runs: map[string]*run{}, metrics: newMetrics(nil, 0)}
			ctx, cancel := context.WithCancel(t.Context())
			a.uploader = &uploader{ctx: ctx, stores: newClient(cluster.Groups[:groupCount]), logger: slog.Default(), metrics: a.metrics,
				spool: &spool{directory: t.TempDir(), quota: 1 << 20, logger: slog.Default(), metrics: a.metrics}}
			a.saveRefusal(runName, name, &upload{segments: [][]byte{{1}}, isFromEarlierAgent: true})
			<-a.runs[runName].refusals[0].notifyWhenSaved()
			// The context is canceled last: a witness whose write was canceled could appear only after the removal.
			a.runs[runName].refusals[0].stop()
			a.runs[runName].events.stop()
			a.runs[runName].admissions.stop()
			a.uploader.goroutines.Wait()
			cancel()
			if err := admin.Remove(t.Context(), runName); (groupCount == 2) != errors.Is(err, quorum.ErrNotFound) {
				t.Fatalf("the removal of %s after a refusal with %d groups returned %v", runName, groupCount, err)
			}
		}
	}
}
