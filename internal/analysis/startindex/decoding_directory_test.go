package startindex

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/storage/tempspace"
)

// killedExaminer calls leavePack, and fails as a killed child does.
type killedExaminer struct{ leavePack func() }

func (e killedExaminer) Examine(context.Context, *Request) (*Response, error) {
	e.leavePack()
	return nil, errChildFailed
}

func TestPackOfAnInterruptedDecodingIsDeleted(t *testing.T) {
	f := newFixture(t, 1)
	catalog, names := f.newCatalog(), f.Client.GetStoreNames()
	packPath := filepath.Join(getDecodingDirectory(catalog), "pack1.partial")
	leavePack := func() {
		requireNoError(t, os.MkdirAll(filepath.Dir(packPath), 0o700))
		requireNoError(t, os.WriteFile(packPath, []byte("payload"), 0o600))
	}
	requireNoPack := func(event string) {
		if _, err := os.Stat(packPath); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("stat of the pack after %s returned %v, expected that it does not exist", event, err)
		}
	}
	leavePack()
	indexer := New(Options{
		Catalog: catalog, StoreName: names[0], GroupStoreNames: names, Logger: slog.New(slog.DiscardHandler),
		Disk: f.disks[0], StartExaminer: killedExaminer{leavePack},
	})
	requireNoPack("a restart")
	indexer.selectInChild(t.Context(), []*task{{summary: &activity.Summary{Start: activity.Start{Run: "run"}}}})
	requireNoPack("the kill of the child")
}

func TestSelectionThatExceedsItsBudgetIsCanceled(t *testing.T) {
	t.Parallel()
	catalog := recording.NewCatalog(recording.Options{CacheDirectory: t.TempDir()})
	requireNoError(t, os.MkdirAll(getDecodingDirectory(catalog), 0o700))
	budget := NewDecodingBudget(catalog, func() uint64 { return 0 })
	examiner := &ChildExaminer{Budget: budget, NewCommand: func() *exec.Cmd {
		const script = `exec 3>"$0/pack"; head -c "$1" /dev/urandom >&3; exec sleep 1000`
		return exec.Command("/bin/sh", "-c", script, getDecodingDirectory(catalog), strconv.Itoa(minDecodingSize+1<<20))
	}}
	go examiner.Budget.Run(t.Context())
	_, err := examiner.Examine(t.Context(), &Request{Subjects: []*activity.Summary{{}}})
	if !errors.Is(err, tempspace.ErrExceeded) {
		t.Errorf("Examine returned %v, expected tempspace.ErrExceeded", err)
	}
}

func TestSelectionMayUseMostOfTheFreeSpace(t *testing.T) {
	t.Parallel()
	const fileSize = minDecodingSize + 1<<20
	catalog := recording.NewCatalog(recording.Options{CacheDirectory: t.TempDir()})
	requireNoError(t, os.MkdirAll(getDecodingDirectory(catalog), 0o700))
	content := make([]byte, fileSize)
	_, _ = rand.Read(content)
	requireNoError(t, os.WriteFile(filepath.Join(getDecodingDirectory(catalog), "pack"), content, 0o600))
	checks := make(chan struct{}, 1)
	budget := NewDecodingBudget(catalog, func() uint64 {
		select {
		case checks <- struct{}{}:
		default:
		}
		return 3 * minDecodingSize
	})
	go budget.Run(t.Context())
	requireNoError(t, budget.RunTask(t.Context(), "selection", func(ctx context.Context, _ *tempspace.Task) error {
		for range 3 { // the first is that of the start, and the third follows the verdict of the second
			<-checks
		}
		return ctx.Err()
	}))
}
