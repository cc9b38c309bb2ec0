package tempspace

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

const mebibyte = 1 << 20

// newTestBudget returns a budget for a store that could save freeBytes without temporary files.
func newTestBudget(t *testing.T, freeBytes *atomic.Uint64) *Budget {
	return NewBudget(t.TempDir(), func(usedBytes uint64) uint64 { return freeBytes.Load() - min(usedBytes, freeBytes.Load()) })
}

func createFile(t *testing.T, directory string, size int) *os.File {
	file, err := os.CreateTemp(directory, "")
	if err == nil {
		content := make([]byte, size)
		rand.Read(content)
		_, err = file.Write(content)
		err = errors.Join(err, file.Sync())
	}
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// startChild starts a task whose process holds an unlinked file of size bytes, and returns the channel of its result.
func startChild(t *testing.T, budget *Budget, name string, size int) chan error {
	file, started, result := createFile(t, budget.directory, size), make(chan struct{}), make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() {
		result <- budget.RunTask(t.Context(), name, func(ctx context.Context, task *Task) error {
			child := exec.CommandContext(ctx, "sleep", "3600")
			child.Stdin = file
			if err := errors.Join(child.Start(), os.Remove(file.Name()), file.Close()); err != nil {
				return err
			}
			task.SetProcess(child.Process.Pid)
			close(started)
			return child.Wait()
		})
	})
	select {
	case <-started:
	case err := <-result:
		t.Fatal(err)
	}
	t.Cleanup(running.Wait)
	return result
}

func TestLargestTaskIsCanceledAsSavesFillTheDisk(t *testing.T) {
	var freeBytes atomic.Uint64
	freeBytes.Store(12 * mebibyte)
	budget := newTestBudget(t, &freeBytes)
	small, large := startChild(t, budget, "small", mebibyte), startChild(t, budget, "large", 4*mebibyte)
	if budget.enforceLimit(); budget.GetUsedBytes()/mebibyte != 5 || len(budget.canceledSizes) > 0 {
		t.Fatalf("%d bytes are used and %v canceled, expected 5 MiB and none", budget.GetUsedBytes(), budget.canceledSizes)
	}
	freeBytes.Store(8 * mebibyte)
	budget.enforceLimit()
	if err := <-large; !errors.Is(err, ErrExceeded) {
		t.Fatalf("the large task returned %v, expected %v", err, ErrExceeded)
	}
	if budget.enforceLimit(); len(budget.canceledSizes) != 1 || budget.CanStart("large") || !budget.CanStart("other") {
		t.Fatalf("canceled tasks are %v, expected only the large one, which must not start again", budget.canceledSizes)
	}
	if freeBytes.Store(20 * mebibyte); !budget.CanStart("large") {
		t.Fatal("the large task cannot start with room for twice its size")
	}
	freeBytes.Store(0)
	budget.enforceLimit()
	if err := <-small; !errors.Is(err, ErrExceeded) || budget.GetUsedBytes() != 0 {
		t.Fatalf("the small task returned %v and left %d bytes, expected %v and 0", err, budget.GetUsedBytes(), ErrExceeded)
	}
}

func TestNamedFilesOfACanceledTaskAreRemoved(t *testing.T) {
	var freeBytes atomic.Uint64
	freeBytes.Store(3 * mebibyte)
	budget := newTestBudget(t, &freeBytes)
	go budget.Run(t.Context())
	err := budget.RunTask(t.Context(), "pack", func(ctx context.Context, _ *Task) error {
		_ = createFile(t, budget.directory, 2*mebibyte).Close()
		<-ctx.Done()
		return ctx.Err()
	})
	if paths, _ := filepath.Glob(budget.directory + "/*"); !errors.Is(err, ErrExceeded) || len(paths) > 0 {
		t.Fatalf("the task returned %v and left %q, expected %v and no file", err, paths, ErrExceeded)
	}
}
