package recording

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func sealWithVersion(t testing.TB, manifest Manifest, version int) *sealedManifest {
	t.Helper()
	manifest.Version = version
	sealed, err := sealManifest(&manifest)
	requireNoError(t, err)
	return sealed
}

func TestProcessTableHasTheProcessesOfTheJSON(t *testing.T) {
	_, source := newTestSource()
	manifest := source.sealSource(t).Manifest
	manifest.Processes[0].Argv = []string{"sh", "", "invalid \xff\xfe", "sh"}
	for parent := 0; len(manifest.Processes[parent].Name) < 2*maxInheritedNameLength; parent = len(manifest.Processes) - 1 {
		name := manifest.Processes[parent].Name + "/" + strings.Repeat("1", 40)
		manifest.Processes = append(manifest.Processes, ProcessEntry{Name: name, Parent: parent, WaitStatus: event.UnknownStatus})
	}
	manifest.Processes = append(manifest.Processes, ProcessEntry{Name: "script/#9", Parent: len(manifest.Processes) - 1, PID: 1<<32 - 1})
	plain, table := sealWithVersion(t, *manifest, manifestVersion), sealWithVersion(t, *manifest, tableManifestVersion)
	requireEqual(t, "processes", table.Processes, plain.Processes)
	requireEqual(t, "runs", readManifestRuns(strings.NewReader(string(table.encoded))), plain.Runs)
	requireEqual(t, "ID of the same processes", sealWithVersion(t, *table.Manifest, tableManifestVersion).id, table.id)

	encoded := encodeProcessTable(manifest.Processes)[0]
	for size := range encoded {
		if _, err := decodeProcessTable([][]byte{encoded[:size]}); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", size, len(encoded))
		}
	}
}

func TestOnlyAManifestOfManyProcessesHasATableAndDeltasKeepEachVersion(t *testing.T) {
	t.Parallel()
	var manifests []*sealedManifest
	for _, processCount := range []int{minTableProcessCount - 1, minTableProcessCount} {
		script := eventtest.NewLog().AddScript("script", "10.0.0.1")
		for range processCount - 1 {
			script.ForkChild()
		}
		manifests = append(manifests, (&memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("a", script)}}).sealSource(t))
	}
	requireEqual(t, "versions", []int{manifests[0].Version, manifests[1].Version}, []int{manifestVersion, tableManifestVersion})
	manifests = append(manifests, sealWithVersion(t, *manifests[1].Manifest, manifestVersion)) // as release 0.4.0 seals it
	for index, target := range manifests {
		base := manifests[(index+1)%len(manifests)]
		delta, lists := computeDelta(target, base), base.convertToLists()
		requireNoError(t, lists.applyDelta(&delta))
		rebuilt, err := lists.convertToManifest("test", max(delta.Version, manifestVersion))
		requireNoError(t, err)
		requireEqual(t, fmt.Sprint("ID of manifest ", index), rebuilt.id, target.id)
	}
}

func TestProcessTableOfSeveralPagesHasTheProcessesOfTheJSON(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	manifest := Manifest{Runs: []string{"test"}, Streams: make([]Stream, 3)}
	for script, length := range []int{maxPageLength + 100, 1, minPageLength, 50} {
		root, childCounts := len(manifest.Processes), map[int]int{}
		manifest.Scripts = append(manifest.Scripts, event.Script{})
		for index := range length {
			process := ProcessEntry{
				Name: fmt.Sprint("script", script), Script: script, Parent: event.NoParent, Number: random.Uint32(),
				PID: random.Uint32(), ForkAccess: random.Uint64(), EventCount: 1 + random.Uint64N(9),
				WaitStatus: random.Int64N(3) - 1, Recorded: random.IntN(9) > 0, Argv: []string{"get", fmt.Sprint(random.IntN(3))},
			}
			if index > 0 {
				process.Parent = root + random.IntN(index)*random.IntN(2)
				childCounts[process.Parent] += 1 + random.IntN(50)/49
				process.Name = fmt.Sprint(manifest.Processes[process.Parent].Name, "/", childCounts[process.Parent])
			}
			process.Spans = []Span{{Stream: random.IntN(20) / 8, NextIndex: process.EventCount}}
			manifest.Processes = append(manifest.Processes, process)
		}
	}
	requireEqual(t, "number of pages", len(encodeProcessTable(manifest.Processes)), 3)
	table := sealWithVersion(t, manifest, tableManifestVersion)
	requireEqual(t, "whether the processes are equal", reflect.DeepEqual(table.Processes, manifest.Processes), true)
	manifest.Version, manifest.Processes[maxPageLength].Name = tableManifestVersion, manifest.Processes[7].Name
	if _, err := sealManifest(&manifest); err == nil || !strings.Contains(err.Error(), "two processes are named") {
		t.Errorf("a repeated name has the error %v", err)
	}
}

func FuzzProcessTable(f *testing.F) {
	_, source := newTestSource()
	f.Add(encodeProcessTable(source.sealSource(f).Processes)[0])
	f.Fuzz(func(t *testing.T, table []byte) {
		if processes, err := decodeProcessTable([][]byte{table, table}); err == nil {
			decoded, err := decodeProcessTable(encodeProcessTable(processes))
			requireNoError(t, err)
			requireEqual(t, "processes", decoded, processes)
		}
	})
}
