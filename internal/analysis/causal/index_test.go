package causal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestCache(t *testing.T) {
	log, directory := generateFleet(rand.New(rand.NewPCG(1, 0)), 4), t.TempDir()
	requireBuild := func(description string, config infer.Config, isExpected bool) []causal.Edge {
		t.Helper()
		wasBuilt := false
		index, err := causal.Open(t.Context(), log, causal.Options{CacheDirectory: directory, Config: config, OnStage: func(string) { wasBuilt = true }})
		if err != nil {
			t.Fatal(err)
		}
		defer index.Close()
		if wasBuilt != isExpected {
			t.Errorf("%s: the index was built: %t, expected %t", description, wasBuilt, isExpected)
		}
		return listEdges(t, index)
	}
	built := requireBuild("empty cache", infer.Config{}, true)
	if loaded := requireBuild("valid cache", infer.Config{}, false); !reflect.DeepEqual(loaded, built) {
		t.Error("the cached edges differ from the built ones")
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	content, err := os.ReadFile(paths[0])
	if err != nil || len(paths) != 1 {
		t.Fatalf("the cache has %v: %v", paths, err)
	}
	for description, damaged := range map[string][]byte{"truncated": content[:len(content)/2], "empty": nil, "flipped bit": append([]byte{content[0] ^ 1}, content[1:]...)} {
		if err := os.WriteFile(paths[0], damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if rebuilt := requireBuild(description, infer.Config{}, true); !reflect.DeepEqual(rebuilt, built) {
			t.Errorf("%s: the rebuilt edges differ", description)
		}
	}
	for _, edge := range requireBuild("new configuration", infer.Config{Vetoes: []infer.VetoConfig{{Channel: "*"}}}, true) {
		if edge.IsInferred() {
			t.Fatalf("%+v survived the veto", edge)
		}
	}
}

func TestSpilledBuildEqualsBuildInMemory(t *testing.T) {
	t.Parallel()
	log := generateLog(20, 200_000, 1000, 20)
	spilled, err := causal.Open(t.Context(), log, causal.Options{CacheDirectory: t.TempDir(), MemoryBudget: 1, WindowEventCount: 5000})
	if err != nil {
		t.Fatal(err)
	}
	defer spilled.Close()
	if expected := listEdges(t, openIndex(t, log, infer.Config{})); len(expected) == 0 || !reflect.DeepEqual(listEdges(t, spilled), expected) {
		t.Errorf("the spilled build differs from the %d edges of the build in memory", len(expected))
	}
}

// With small windows the key counts as large, so several threads load and analyze it.
func TestBusyKeyHasTheSameEdgesOnSeveralThreads(t *testing.T) {
	t.Parallel()
	load := typicalWorkload
	load.keyCount, load.valueCount, load.requestCount, load.thinkTime = 1, 50_000, 3500, 0
	log, _ := load.simulate()
	parallel := listEdges(t, openIndexWithOptions(t, log, causal.Options{WindowEventCount: 10_000}))
	if expected := listEdges(t, openIndexWithOptions(t, log, causal.Options{})); len(expected) == 0 || !reflect.DeepEqual(parallel, expected) {
		t.Errorf("the %d edges differ from the %d of one thread", len(parallel), len(expected))
	}
}

func TestFailedBuildLeavesNoFile(t *testing.T) {
	log, directory := generateFleet(rand.New(rand.NewPCG(1, 0)), 2), t.TempDir()
	config := infer.Config{Edges: []infer.EdgeConfig{{Run: testRun, From: "p0:1", To: "p1:9999"}}}
	_, err := causal.Open(t.Context(), log, causal.Options{CacheDirectory: directory, Config: config, Runs: []string{testRun}})
	if expected := `build the causal index: inference.toml: edge 1: the recording has no access "p1:9999"`; fmt.Sprint(err) != expected {
		t.Errorf("the error is %q, expected %q", err, expected)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := causal.Open(canceled, log, causal.Options{CacheDirectory: directory}); !errors.Is(err, context.Canceled) {
		t.Errorf("the error of a canceled build is %v", err)
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		t.Errorf("the cache has %v", entries)
	}
}

// An imported recording is untrusted: any mutation of its events gives an index or an error.
func FuzzMutatedEvents(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, uint8(seed*3))
	}
	f.Fuzz(func(t *testing.T, seed uint64, mutationCount uint8) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := mutatedLog{generateFleet(random, 3), map[int][]event.Event{}}
		for range mutationCount {
			log.mutateEvent(t, random)
		}
		index, err := causal.Open(t.Context(), log, causal.Options{})
		if err != nil {
			return
		}
		defer index.Close()
		listEdges(t, index)
		if gatePlan, err := plan.BuildPlan(t.Context(), index, []int{0, 1, 2}, true); err == nil && len(gatePlan.Gates) != 3 {
			t.Errorf("the plan has gates for %d processes", len(gatePlan.Gates))
		}
	})
}

type mutatedLog struct {
	*eventtest.Log
	events map[int][]event.Event
}

func (l mutatedLog) OpenEvents(ctx context.Context, process int) (event.Reader, error) {
	if events := l.events[process]; events != nil {
		return &generatedReader{log: &generatedLog{}, prologue: events}, nil
	}
	return l.Log.OpenEvents(ctx, process)
}

func (l mutatedLog) mutateEvent(t *testing.T, random *rand.Rand) {
	t.Helper()
	process := random.IntN(len(l.ListProcesses()))
	if l.events[process] == nil {
		l.events[process] = readAllEvents(t, l.Log, process)
	}
	events := l.events[process]
	target, other := &events[random.IntN(len(events))], &events[random.IntN(len(events))]
	switch random.IntN(7) {
	case 0:
		target.Call = event.Call(random.IntN(int(event.CallCount)))
	case 1:
		target.Buffers = other.Buffers
	case 2:
		target.Time = random.Int64() >> random.IntN(64)
	case 3:
		target.Result = int64(random.Uint64()) >> random.IntN(64)
	case 4:
		target.Arguments[random.IntN(event.MaxArgumentCount)] = random.Uint64() >> random.IntN(64)
	case 5:
		target.Kind = other.Kind
	default:
		*target = event.NewGapEvent(event.Gap{Kind: event.GapOverflow, EventIndex: target.Index}, 1)
	}
}

func TestPublishedIndexIsUsedOnlyIfItIsValidAndHasTheSameConfiguration(t *testing.T) {
	log, storeOptions := generateFleet(rand.New(rand.NewPCG(1, 0)), 4), causal.Options{CacheDirectory: t.TempDir()}
	expected := listEdges(t, openIndexWithOptions(t, log, storeOptions))
	content, err := os.ReadFile(filepath.Join(storeOptions.CacheDirectory, storeOptions.GetFileName()))
	if err != nil {
		t.Fatal(err)
	}
	for description, testCase := range map[string]struct {
		content []byte
		config  infer.Config
		isBuilt bool
	}{
		"valid":               {content: content},
		"damaged":             {content: append([]byte{content[0] ^ 1}, content[1:]...), isBuilt: true},
		"other configuration": {content, infer.Config{Vetoes: []infer.VetoConfig{{Channel: "unused"}}}, true},
	} {
		wasBuilt := false
		options := causal.Options{CacheDirectory: t.TempDir(), Config: testCase.config, OnStage: func(string) { wasBuilt = true }}
		options.OpenPublished = func(_ context.Context, name string) (*io.SectionReader, error) {
			if name != storeOptions.GetFileName() {
				return nil, os.ErrNotExist
			}
			return io.NewSectionReader(bytes.NewReader(testCase.content), 0, int64(len(testCase.content))), nil
		}
		if !reflect.DeepEqual(listEdges(t, openIndexWithOptions(t, log, options)), expected) || wasBuilt != testCase.isBuilt {
			t.Errorf("%s: the edges differ, or the index was built: %t, expected %t", description, wasBuilt, testCase.isBuilt)
		}
	}
}
