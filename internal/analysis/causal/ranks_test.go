package causal_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// checkRankedGates uses ranks in all periods, and then only in those whose order log is as large as that of the middle one.
func (c *checker) checkRankedGates(index *causal.Index, gatePlan plan.Plan, selected []int) {
	for _, orderSize := range []int64{0, index.ListPeriods()[index.CountPeriods()/2].GetOrderSize()} {
		gatePlan.Gates = c.collectGates(func(deliver func([]plan.GateUpdate) error) error {
			return plan.StreamRankedGates(c.t.Context(), index, selected, plan.RankThreshold{OrderSize: orderSize}, deliver)
		})
		c.checkGates(rand.New(rand.NewPCG(uint64(orderSize), uint64(len(c.edges)))), &gatePlan, selected, true)
	}
}

// countingReader counts the bytes that are read from a published index.
type countingReader struct {
	*bytes.Reader
	readSize atomic.Int64
}

func (r *countingReader) ReadAt(content []byte, offset int64) (int, error) {
	r.readSize.Add(int64(len(content)))
	return r.Reader.ReadAt(content, offset)
}

func TestFewScriptsOrLatePeriodsReadLittleOfTheIndex(t *testing.T) {
	t.Parallel()
	log, _ := workload{
		processCount: 100, requestCount: 1000, keyCount: 50, valueCount: 1 << 40, latency: 500 * time.Microsecond,
		hostCount: 1, commands: registerCommands,
	}.simulate()
	options := causal.Options{CacheDirectory: t.TempDir(), Periods: causal.PeriodOptions{
		Step: 300 * time.Millisecond, Margin: 40 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}}
	openIndexWithOptions(t, log, options)
	content, err := os.ReadFile(filepath.Join(options.CacheDirectory, options.GetFileName()))
	if err != nil {
		t.Fatal(err)
	}
	published := &countingReader{Reader: bytes.NewReader(content)}
	options.CacheDirectory = t.TempDir()
	options.OpenPublished = func(context.Context, string) (*io.SectionReader, error) {
		return io.NewSectionReader(published, 0, published.Size()), nil
	}
	index, selected := openIndexWithOptions(t, log, options), []int{0, 1}
	openSize := published.readSize.Swap(0)

	c := &checker{t: t, events: make([][]vertex, index.CountProcesses())}
	allGates := c.collectGates(func(deliver func([]plan.GateUpdate) error) error {
		return plan.StreamGates(t.Context(), index, selected, true, deliver)
	})[0]
	orderSize := published.readSize.Swap(0)
	c.collectGates(func(deliver func([]plan.GateUpdate) error) error {
		return plan.StreamRankedGates(t.Context(), index, selected, plan.RankThreshold{OrderSizePerAccess: 100}, deliver)
	})
	rankSize := published.readSize.Swap(0)
	processes := log.ListProcesses()
	skippedCounts := []uint64{processes[0].AccessCount * 9 / 10, processes[1].AccessCount * 9 / 10}
	lateGates := c.collectGates(func(deliver func([]plan.GateUpdate) error) error {
		return plan.StreamGatesAfter(t.Context(), index, selected, true, skippedCounts, deliver)
	})[0]
	lateSize := published.readSize.Swap(0)

	t.Logf("bytes read: %d to open, %d of order, %d of ranks, %d after the cut", openSize, orderSize, rankSize, lateSize)
	if openSize > orderSize/4 || rankSize > orderSize/10 || lateSize > orderSize/2 {
		t.Error("expected at most a quarter of the order to open, a tenth for ranks, and half after the cut")
	}
	isSkipped := func(gate plan.Gate) bool { return uint64(gate.Access) <= skippedCounts[0] }
	allGates, lateGates = slices.DeleteFunc(allGates, isSkipped), slices.DeleteFunc(lateGates, isSkipped)
	if len(allGates) == 0 || !slices.Equal(lateGates, allGates) {
		t.Errorf("the gates after the cut are %v, expected %v", lateGates, allGates)
	}
}
