package causal_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// removableFile is a published file that the stores have deleted once isRemoved is set.
type removableFile struct {
	*bytes.Reader
	isRemoved bool
}

func (f *removableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isRemoved {
		return 0, os.ErrNotExist
	}
	return f.Reader.ReadAt(buffer, offset)
}

func TestPublishedIndexThatIsDeletedWhileOpenIsBuiltAgain(t *testing.T) {
	load := typicalWorkload
	load.requestCount = 300
	log, _ := load.simulate()
	storeOptions := causal.Options{CacheDirectory: t.TempDir(), WindowEventCount: 2000}
	previousCount := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 3) // the store has other hardware
	original := openIndexWithOptions(t, log, storeOptions)
	runtime.GOMAXPROCS(previousCount)
	content, err := os.ReadFile(filepath.Join(storeOptions.CacheDirectory, storeOptions.GetFileName()))
	if err != nil {
		t.Fatal(err)
	}
	for _, hasReadLabels := range []bool{false, true} {
		published, options := &removableFile{Reader: bytes.NewReader(content)}, storeOptions
		options.CacheDirectory, options.OpenPublished = t.TempDir(), func(context.Context, string) (*io.SectionReader, error) {
			return io.NewSectionReader(published, 0, published.Size()), nil
		}
		index := openIndexWithOptions(t, log, options)
		if hasReadLabels {
			listEdges(t, index)
		}
		published.isRemoved = true
		if !reflect.DeepEqual(listEdges(t, index), listEdges(t, original)) {
			t.Error("the edges differ")
		}
		expected, expectedErr := plan.BuildPlan(t.Context(), original, []int{0, 1, 2}, true)
		actual, err := plan.BuildPlan(t.Context(), index, []int{0, 1, 2}, true)
		if expectedErr != nil || err != nil || !reflect.DeepEqual(actual.Gates, expected.Gates) {
			t.Errorf("the gates differ; the errors are %v and %v", expectedErr, err)
		}
	}
}

func TestCacheMayBeDeletedDuringABuild(t *testing.T) {
	t.Parallel()
	log, directory := generateLog(8, 20_000, 1000, 20), filepath.Join(t.TempDir(), "cache")
	index := openIndexWithOptions(t, log, causal.Options{CacheDirectory: directory, MemoryBudget: 1, OnStage: func(string) { _ = os.RemoveAll(directory) }})
	if !reflect.DeepEqual(listEdges(t, index), listEdges(t, openIndexWithOptions(t, log, causal.Options{}))) {
		t.Error("the edges differ")
	}
}
