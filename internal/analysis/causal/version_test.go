package causal_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
)

var shouldUpdate = flag.Bool("update", false, "add to the digests and the index file in testdata, or replace those of an earlier causal.Version")

const (
	digestsPath   = "testdata/digests.golden"
	peerOrderPath = "testdata/peer_order.golden"
	updateCommand = "`go test ./internal/analysis/causal -update`"
	versionAdvice = "increase causal.Version and run " + updateCommand
)

// digests holds the lines of digestsPath, by name. The line "version" has the causal.Version of the others.
var digests struct {
	sync.Mutex
	byName map[string]string
	// sums has the digest of each running test.
	sums map[*testing.T]uint64
}

func TestMain(m *testing.M) {
	flag.Parse()
	digests.byName, digests.sums = readGoldenFile(digestsPath), map[*testing.T]uint64{}
	peerOrders.byName, peerOrders.lines = readGoldenFile(peerOrderPath), map[*testing.T][]string{}
	if version := strconv.Itoa(causal.Version); digests.byName["version"] != version {
		digests.byName = map[string]string{"version": version}
	}
	exitCode := m.Run()
	if *shouldUpdate {
		writeGoldenFile(digestsPath, digests.byName)
		writeGoldenFile(peerOrderPath, peerOrders.byName)
	}
	os.Exit(exitCode)
}

// readGoldenFile returns the rest of each line by its first word.
func readGoldenFile(path string) map[string]string {
	byName := map[string]string{}
	content, _ := os.ReadFile(path) // requireDigest reports the missing lines
	for line := range strings.Lines(string(content)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		byName[name] = value
	}
	return byName
}

func writeGoldenFile(path string, byName map[string]string) {
	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		fmt.Fprintln(&lines, name, byName[name])
	}
	if err := os.WriteFile(path, []byte(lines.String()), 0o644); err != nil {
		panic(err)
	}
}

// peerOrders holds the lines of peerOrderPath by test name, and the edges of each running test.
var peerOrders struct {
	sync.Mutex
	byName map[string]string
	lines  map[*testing.T][]string
}

// requirePeerOrder fails at the end of a test if the lines of all its calls differ from those in peerOrderPath.
// -update adds a new test to that file, but changes no line, whatever the causal.Version.
func requirePeerOrder(t *testing.T, lines []string) {
	t.Helper()
	peerOrders.Lock()
	defer peerOrders.Unlock()
	if _, isRunning := peerOrders.lines[t]; !isRunning {
		t.Cleanup(func() {
			peerOrders.Lock()
			defer peerOrders.Unlock()
			actual := fmt.Sprintf("%q", slices.Sorted(slices.Values(peerOrders.lines[t])))
			if expected, isKnown := peerOrders.byName[t.Name()]; isKnown && actual != expected {
				t.Errorf("the peer_order edges are %s, but %s expects %s", actual, peerOrderPath, expected)
			} else if !t.Failed() {
				peerOrders.byName[t.Name()] = actual
			}
		})
	}
	peerOrders.lines[t] = append(peerOrders.lines[t], lines...)
}

// requireDigest fails at the end of a test if its contents, in any order, differ from those of the same causal.Version.
func requireDigest(t *testing.T, content []byte) {
	t.Helper()
	digests.Lock()
	defer digests.Unlock()
	if _, hasSum := digests.sums[t]; !hasSum {
		t.Cleanup(func() { compareDigest(t) })
	}
	digests.sums[t] += xxhash.Sum64(content)
}

func compareDigest(t *testing.T) {
	t.Helper()
	digests.Lock()
	defer digests.Unlock()
	name, actual := t.Name(), fmt.Sprintf("%016x", digests.sums[t])
	switch expected, isKnown := digests.byName[name]; {
	case t.Failed():
	case isKnown && actual != expected:
		t.Errorf("digest %s is %s, expected %s: %s", name, actual, expected, versionAdvice)
	case !isKnown && !*shouldUpdate:
		t.Errorf("%s lacks %s for version %d: run %s, after increasing causal.Version if a rule or decoder changed", digestsPath, name, causal.Version, updateCommand)
	default:
		digests.byName[name] = actual
	}
}

func requireVersionedIndex(t *testing.T, index *causal.Index) {
	t.Helper()
	if *windowEventCount == 0 { // the windows select which edge of a cycle is rejected
		requireDigest(t, fmt.Appendf(nil, "%v %v", listEdges(t, index), index.ListComponents()))
	}
}

// The golden files list the operations that each decoder finds in captures of real servers.
func TestVersionCoversDecoders(t *testing.T) {
	paths, _ := filepath.Glob("../protocol/decode/testdata/*.golden")
	if len(paths) == 0 {
		t.Fatal("package decode has no golden files")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			content, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			requireDigest(t, content)
		})
	}
}

func TestVersionCoversGeneratedRuns(t *testing.T) {
	t.Parallel()
	for _, isOpaque := range []bool{false, true} {
		for _, valueCount := range []int{4, 1 << 40} {
			log, _ := workload{
				processCount: 8, requestCount: 300, keyCount: 10, valueCount: valueCount, latency: 200 * time.Microsecond,
				hostCount: 2, skew: time.Millisecond, clockError: 50 * time.Microsecond, isOpaque: isOpaque, commands: mixedCommands,
			}.simulate()
			requireVersionedIndex(t, openIndex(t, log, infer.Config{}))
		}
	}
	requireVersionedIndex(t, openIndex(t, generateFleet(rand.New(rand.NewPCG(1, 0)), 8), infer.Config{}))
	requireVersionedIndex(t, openIndex(t, generateLog(10, 40_000, 100, 20), infer.Config{}))
}

// The file in testdata was written by the first program of this causal.Version.
func TestVersionCoversFileFormat(t *testing.T) {
	log, directory := generateFleet(rand.New(rand.NewPCG(2, 0)), 6), t.TempDir()
	options := causal.Options{CacheDirectory: directory}
	content, err := os.ReadFile(filepath.Join("testdata", options.GetFileName()))
	if os.IsNotExist(err) && *shouldUpdate {
		openIndexWithOptions(t, log, causal.Options{CacheDirectory: "testdata"})
		return
	}
	if err != nil {
		t.Fatalf("%v: run %s", err, updateCommand)
	}
	if err := os.WriteFile(filepath.Join(directory, options.GetFileName()), content, 0o600); err != nil {
		t.Fatal(err)
	}
	options.OnStage = func(string) { t.Fatalf("the stored index is not accepted: %s", versionAdvice) }
	describeIndex := func(index *causal.Index) []any {
		gatePlan, err := plan.BuildPlan(t.Context(), index, []int{0, 2, 3, 5}, true)
		if err != nil {
			t.Fatal(err)
		}
		return []any{listEdges(t, index), index.ListComponents(), index.GetSpan(0), gatePlan}
	}
	if !reflect.DeepEqual(describeIndex(openIndexWithOptions(t, log, options)), describeIndex(openIndexWithOptions(t, log, causal.Options{}))) {
		t.Errorf("the stored index differs from a new one: %s", versionAdvice)
	}
}
