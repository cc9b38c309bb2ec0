package recording

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"reprise/internal/base/parallel"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/storage/storerpc"
)

// scanSet is everything that a manifest is a function of.
type scanSet struct {
	// scans are sorted by run and name.
	scans []*streamScan
	// runs are sorted.
	runs []runState
	// isLive reports whether a stream grew while it was observed.
	isLive func(*Stream) bool
}

// runState is how far the stores vouch for the streams of one run.
type runState struct {
	name string
	// isVerified says that no saved segment can be missing from the scans.
	isVerified bool
	// absence, unless it is empty, names the groups because of which isVerified is false.
	absence string
	// loss, unless it is empty, describes saved segments that no store has any longer.
	loss string
}

// buildManifest is deterministic: it reads no clock, and iterates over no map in map order.
func buildManifest(set *scanSet) *Manifest {
	manifest := &Manifest{Version: manifestVersion}
	for _, scan := range set.scans {
		manifest.Streams = append(manifest.Streams, scan.Stream)
	}
	manifest.setReferences(set.scans)
	trees := collectTrees(set)
	for _, run := range set.runs {
		manifest.Runs = append(manifest.Runs, run.name)
		if !run.isVerified {
			detail := "too few caught-up stores answered to exclude further scripts or events"
			if run.absence != "" {
				detail = "the run may have further scripts, since " + run.absence
			}
			trees = append(trees, newMissingScripts(run.name, event.GapUnverified, detail))
		}
		if run.loss != "" {
			trees = append(trees, newMissingScripts(run.name, event.GapDataLoss, run.loss))
		}
	}
	assignNames(trees)
	byScript := make([][]ProcessEntry, len(trees))
	parallel.RunForEach(len(trees), func(index int) {
		tree := trees[index]
		tree.scriptIndex, tree.script.Agent = index, strings.Join(slices.Sorted(maps.Keys(tree.agents)), " ")
		byScript[index] = tree.listProcesses()
	})
	starts := make([]int, len(trees)+1)
	for index, tree := range trees {
		manifest.Scripts, starts[index+1] = append(manifest.Scripts, tree.script), starts[index]+len(byScript[index])
	}
	manifest.Processes = slices.Grow(manifest.Processes, starts[len(trees)])[:starts[len(trees)]]
	parallel.RunForEach(len(trees), func(index int) {
		for processIndex := range byScript[index][1:] {
			byScript[index][1+processIndex].Parent += starts[index]
		}
		copy(manifest.Processes[starts[index]:], byScript[index])
	})
	if len(manifest.Processes) >= minTableProcessCount {
		manifest.Version = tableManifestVersion
	}
	return manifest
}

// setReferences lists the blobs, peers and resources that the ranges of scans name.
func (m *Manifest) setReferences(scans []*streamScan) {
	blobs, peers, resources := map[event.Hash]bool{}, map[string]bool{}, map[resource.Use]bool{}
	for _, scan := range scans {
		maps.Copy(blobs, scan.Blobs)
		maps.Copy(resources, scan.Resources)
		for sockaddr := range scan.Peers {
			if address := descriptor.ParseAddress([]byte(sockaddr)); !address.IsZero() {
				peers[address.String()] = true
			}
		}
	}
	for hash := range blobs {
		m.Blobs = append(m.Blobs, Hash(hash))
	}
	slices.SortFunc(m.Blobs, compareHashes)
	m.Peers, m.Resources = slices.Sorted(maps.Keys(peers)), slices.Sorted(maps.Keys(resources))
	if len(resources) > resource.MaxCount {
		m.Resources = []resource.Use{resource.Any}
	}
}

// newMissingScripts returns the entry that stands for whatever scripts are missing entirely.
func newMissingScripts(run string, kind event.GapKind, detail string) *processTree {
	return &processTree{script: event.Script{Run: run, Name: kind.String()}, wholeGap: &event.Gap{Kind: kind, Detail: detail}}
}

// collectTrees groups the scans by script, in order of start time.
func collectTrees(set *scanSet) []*processTree {
	trees, liveTimes := map[event.ScriptID]*processTree{}, map[event.ScriptID]int64{}
	for streamIndex, scan := range set.scans {
		runningGap := newStillRunningGap(scan.Stream.LastTime)
		getTree := func(id event.ScriptID) *processTree {
			if trees[id] == nil {
				// The name remains only if the registration has been lost.
				script := event.Script{ID: id, Run: scan.Stream.Run, Name: "unregistered", BootID: scan.Stream.BootID}
				trees[id] = &processTree{script: script, agents: map[string]bool{}, tailGap: set.getTailGap(scan.Stream.Run)}
				trees[id].isUnverified = trees[id].tailGap.Kind == event.GapUnverified
			}
			trees[id].agents[storerpc.GetOwner(scan.Stream.Name)] = true
			liveTime, isLive := liveTimes[id]
			if set.isLive(&scan.Stream) && (!isLive || scan.Stream.LastTime > liveTime) {
				trees[id].tailGap, liveTimes[id] = runningGap, scan.Stream.LastTime
			}
			return trees[id]
		}
		for id, script := range scan.Scripts {
			getTree(id).script = script
		}
		for id, refusal := range scan.Refusals {
			tree := getTree(id)
			tree.script, tree.wholeGap = refusal.Script, &event.Gap{Kind: event.GapRefused, Detail: refusal.Reason}
		}
		for id, count := range scan.LostChildren {
			tree := getTree(id)
			tree.lostChildCount = max(tree.lostChildCount, count)
		}
		var tree *processTree
		for key, process := range scan.Processes {
			if tree == nil || tree.script.ID != key.Script {
				tree = getTree(key.Script)
			}
			tree.scans = append(tree.scans, treeScan{process, max(key.Number, event.RootProcess), streamIndex})
		}
	}
	return slices.SortedFunc(maps.Values(trees), func(a, b *processTree) int {
		return cmp.Or(a.script.StartTime.Compare(b.script.StartTime), bytes.Compare(a.script.ID[:], b.script.ID[:]))
	})
}

// newStillRunningGap claims only what the stores know, since the end of a script may be in transit.
// lastTime is that of its host's last saved segment.
func newStillRunningGap(lastTime int64) event.Gap {
	moment := time.Unix(0, lastTime).UTC().Format("2006-01-02T15:04:05.000Z")
	return event.Gap{Kind: event.GapStillRunning, Detail: "no end was saved as of " + moment}
}

// getTailGap explains a process of run that has no end, and none of whose streams is live.
func (s *scanSet) getTailGap(run string) event.Gap {
	index, _ := slices.BinarySearchFunc(s.runs, run, func(state runState, name string) int { return strings.Compare(state.name, name) })
	switch state := s.runs[index]; {
	case state.absence != "":
		return event.Gap{Kind: event.GapUnverified, Detail: state.absence}
	case !state.isVerified:
		return event.Gap{Kind: event.GapUnverified, Detail: "a store that did not answer may have more events"}
	case state.loss != "":
		return event.Gap{Kind: event.GapDataLoss, Detail: state.loss}
	default:
		return event.Gap{Kind: event.GapLostTail, Detail: "the host stopped saving events before the process ended"}
	}
}

// assignNames gives the first script with each name that name, and later ones NAME-2,
// NAME-3 and so on, skipping names that other scripts were given explicitly.
func assignNames(trees []*processTree) {
	owners, suffixes := map[string]*processTree{}, map[string]int{}
	for _, tree := range trees {
		tree.name = sanitizeName(tree.script.Name)
		owners[tree.name] = cmp.Or(owners[tree.name], tree)
	}
	for _, tree := range trees {
		for base := tree.name; owners[tree.name] != tree; {
			suffixes[base]++
			tree.name = fmt.Sprintf("%s-%d", base, suffixes[base]+1)
			owners[tree.name] = cmp.Or(owners[tree.name], tree)
		}
	}
}

// maxScriptNameLength leaves room in a file name for a suffix and an extension.
const maxScriptNameLength = 200

// sanitizeName makes a script's name usable as one component of a process name or path.
func sanitizeName(name string) string {
	name = strings.ToValidUTF8(name[:min(len(name), maxScriptNameLength)], "_")
	name = strings.Map(func(character rune) rune {
		if isInvalidInName(character) {
			return '_'
		}
		return character
	}, name)
	if !isValidNameComponent(name) {
		return "script"
	}
	return name
}

func isInvalidInName(character rune) bool { return character == '/' || !unicode.IsPrint(character) }

func isValidNameComponent(component string) bool {
	return strings.Trim(component, ".") != "" && !strings.ContainsFunc(component, isInvalidInName)
}
