package recording

// A run that is sealed after each of n starts has n manifests of size O(n). All but the newest few are
// therefore replaced by their difference from the next one. No recording is lost: a manifest is
// removed only after it has been rebuilt and has had its hash.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const (
	// fullManifestCount is how many of a run's newest recordings keep their manifests and packs.
	fullManifestCount = 8
	// maxCompactionCount bounds the manifests that one call replaces.
	maxCompactionCount = 128
)

// manifestLists are a manifest's streams, blobs, peers, scripts and resources, in a form in which no element depends on the index of another.
type manifestLists [5][]json.RawMessage

// portableScript is a script and its processes. Their parents are indexes into Processes, and their spans index Streams.
type portableScript struct {
	Script    event.Script
	Streams   []StreamKey
	Processes []ProcessEntry
}

// manifestDelta turns the lists of the manifest Base into those of another.
type manifestDelta struct {
	Base  Hash          `json:"base"`
	Lists [5][]listEdit `json:"lists"`
	// Version is that of the other manifest. 0 means manifestVersion.
	Version int `json:"version,omitempty"`
}

// listEdit appends Value, or else Count elements of the base from Start on.
type listEdit struct {
	Start int             `json:"start,omitempty"`
	Count int             `json:"count,omitempty"`
	Value json.RawMessage `json:"value,omitempty"`
}

func encodeList[T any](values []T) (list []json.RawMessage) {
	for _, value := range values {
		encoded, _ := json.Marshal(value) // it was decoded from JSON
		list = append(list, encoded)
	}
	return list
}

func decodeList[T any](list []json.RawMessage, firstErr *error) (values []T) {
	for _, encoded := range list {
		var value T
		*firstErr = cmp.Or(*firstErr, json.Unmarshal(encoded, &value))
		values = append(values, value)
	}
	return values
}

func (m *Manifest) convertToLists() manifestLists {
	scripts := make([]portableScript, len(m.Scripts))
	for index, process := range m.Processes {
		script := &scripts[process.Script]
		if script.Script, process.Script = m.Scripts[process.Script], 0; process.Parent != event.NoParent {
			process.Parent -= index - len(script.Processes)
		}
		process.Spans = slices.Clone(process.Spans)
		for spanIndex, span := range process.Spans {
			key := m.Streams[span.Stream].StreamKey
			if !slices.Contains(script.Streams, key) {
				script.Streams = append(script.Streams, key)
			}
			process.Spans[spanIndex].Stream = slices.Index(script.Streams, key)
		}
		script.Processes = append(script.Processes, process)
	}
	return manifestLists{encodeList(m.Streams), encodeList(m.Blobs), encodeList(m.Peers), encodeList(scripts), encodeList(m.Resources)}
}

// convertToManifest is the inverse of convertToLists for a manifest of one run.
func (l *manifestLists) convertToManifest(run string, version int) (_ *sealedManifest, err error) {
	manifest := &Manifest{
		Version: version, Runs: []string{run}, Streams: decodeList[Stream](l[0], &err), Blobs: decodeList[Hash](l[1], &err), Peers: decodeList[string](l[2], &err),
		Resources: decodeList[resource.Use](l[4], &err),
	}
	streamIndexes := map[StreamKey]int{}
	for index, stream := range manifest.Streams {
		streamIndexes[stream.StreamKey] = index
	}
	for scriptIndex, script := range decodeList[portableScript](l[3], &err) {
		for index := range script.Processes {
			process := &script.Processes[index]
			if process.Script = scriptIndex; process.Parent != event.NoParent {
				process.Parent += len(manifest.Processes)
			}
			for spanIndex, span := range process.Spans {
				if span.Stream < 0 || span.Stream >= len(script.Streams) {
					return nil, fmt.Errorf("span %+v is in no stream", span)
				}
				process.Spans[spanIndex].Stream = streamIndexes[script.Streams[span.Stream]]
			}
		}
		manifest.Scripts, manifest.Processes = append(manifest.Scripts, script.Script), append(manifest.Processes, script.Processes...)
	}
	if err != nil {
		return nil, err
	}
	return sealManifest(manifest)
}

func computeDelta(target, base *sealedManifest) manifestDelta {
	delta, baseLists := manifestDelta{Base: Hash(base.id)}, base.convertToLists()
	if target.Version != manifestVersion {
		delta.Version = target.Version
	}
	for listIndex, list := range target.convertToLists() {
		indexes := map[string]int{}
		for index, value := range baseLists[listIndex] {
			indexes[string(value)] = index
		}
		var edits []listEdit
		for _, value := range list {
			switch index, isInBase := indexes[string(value)]; {
			case !isInBase:
				edits = append(edits, listEdit{Value: value})
			case len(edits) > 0 && edits[len(edits)-1].Value == nil && edits[len(edits)-1].Start+edits[len(edits)-1].Count == index:
				edits[len(edits)-1].Count++
			default:
				edits = append(edits, listEdit{Start: index, Count: 1})
			}
		}
		delta.Lists[listIndex] = edits
	}
	return delta
}

// applyDelta treats delta as untrusted.
func (l *manifestLists) applyDelta(delta *manifestDelta) error {
	for listIndex, edits := range delta.Lists {
		base, list := l[listIndex], make([]json.RawMessage, 0, len(l[listIndex]))
		for _, edit := range edits {
			if edit.Value != nil {
				list = append(list, edit.Value)
			} else if edit.Start < 0 || edit.Count < 0 || edit.Count > len(base)-edit.Start || len(list) > len(base)+len(edits) {
				return fmt.Errorf("delta copies %d elements from index %d of %d, after %d others", edit.Count, edit.Start, len(base), len(list))
			} else {
				list = append(list, base[edit.Start:][:edit.Count]...)
			}
		}
		l[listIndex] = list
	}
	return nil
}

// listDeltas returns the data of the run's deltas, which is empty if the listing did not select them.
func listDeltas(run *quorum.Run) map[Hash]*quorum.Object {
	deltas := map[Hash]*quorum.Object{}
	for index, record := range run.Records {
		if id, isFound := getRecordingID(record); isFound && strings.HasPrefix(record.Name, deltaPrefix) {
			deltas[id] = &run.Records[index]
		}
	}
	return deltas
}

// rebuildManifest applies the delta of id, and those of its bases, to the first base whose manifest the run has.
func (c *Catalog) rebuildManifest(ctx context.Context, run *quorum.Run, deltas map[Hash]*quorum.Object, id Hash) (*sealedManifest, error) {
	var chain []manifestDelta
	baseID := id
	for len(chain) == 0 || !hasManifest(run, baseID) {
		if deltas[baseID] == nil || len(chain) == len(deltas) {
			return nil, fmt.Errorf("manifest %s: %w", FormatID(baseID), quorum.ErrNotFound)
		}
		var delta manifestDelta
		if err := json.Unmarshal(deltas[baseID].Data, &delta); err != nil {
			return nil, fmt.Errorf("delta of manifest %s: %w", FormatID(baseID), err)
		}
		chain, baseID = append(chain, delta), delta.Base
	}
	base, err := c.fetchManifest(ctx, event.Hash(baseID))
	if err != nil {
		return nil, err
	}
	lists := base.convertToLists()
	for _, delta := range slices.Backward(chain) {
		if err := lists.applyDelta(&delta); err != nil {
			return nil, err
		}
	}
	rebuilt, err := lists.convertToManifest(run.Name, cmp.Or(chain[0].Version, manifestVersion))
	if err == nil && Hash(rebuilt.id) != id {
		return nil, fmt.Errorf("the deltas of manifest %s give manifest %s", FormatID(id), FormatID(rebuilt.id))
	}
	return rebuilt, err
}

// findSuperseded returns a manifest that the stores hold as a delta. The error matches quorum.ErrNotFound if they do not.
func (c *Catalog) findSuperseded(ctx context.Context, id Hash) (*sealedManifest, error) {
	var name string
	err := c.scanResult(ctx, c.searchRuns(ctx, Search{IDPrefix: id.String()}), nil, func(runs []*quorum.Run, _ bool) {
		for _, run := range runs {
			if hasRecord(run, deltaPrefix+id.String()) {
				name = run.Name
			}
		}
	})
	if err != nil || name == "" {
		return nil, cmp.Or(err, quorum.ErrNotFound)
	}
	run, err := c.client.GetRun(ctx, name)
	if err != nil {
		return nil, err
	}
	return c.rebuildManifest(ctx, run, listDeltas(run), id)
}

// listHistory returns the recordings of run alone, oldest first, and how many of them are superseded. Every store
// computes the same order, so deltas form no cycle. It omits those of version 0.1.0, which could not read a delta.
func listHistory(run *quorum.Run) (history []Summary, supersededCount int) {
	history = slices.DeleteFunc(listSummaries(run, summaryPrefix), func(summary Summary) bool { return len(summary.Runs) > 1 || summary.Version == 0 })
	slices.SortFunc(history, compareRecordings)
	return history, max(len(history)-fullManifestCount, 0)
}

func compareRecordings(a, b Summary) int {
	return cmp.Or(cmp.Compare(a.SegmentCount, b.SegmentCount), compareHashes(a.Recording, b.Recording))
}

// listCoverages returns what each pin, mark and combination of only this run keeps by itself, since any other may be withdrawn.
func (c *Catalog) listCoverages(ctx context.Context, run *quorum.Run) ([]quorum.Coverage, error) {
	holders := slices.Concat(listPins(run, func(string) bool { return true }), listRecords(run, markRecord), listRecords(run, coverageRecord))
	coverages := make([]quorum.Coverage, len(holders))
	return coverages, forEach(ctx, len(holders), func(ctx context.Context, index int) error {
		return c.client.AddCoverage(ctx, holders[index:index+1], &coverages[index])
	})
}

// estimateMinDeltaSize counts the processes of the running scripts. A delta has those whole, since their gaps name the time of the seal.
func (m *Manifest) estimateMinDeltaSize() (size int) {
	const minProcessJSONSize = 150
	isRunning := make([]bool, len(m.Scripts))
	for index := range m.Processes {
		process := &m.Processes[index]
		if isRunning[process.Script] = isRunning[process.Script] || process.isRunning(); isRunning[process.Script] {
			size += minProcessJSONSize
		}
	}
	return size
}

// SaveDeltas saves a delta for each superseded manifest of run whose delta is less than half its size.
// SelectGarbage then selects the manifest.
func (c *Catalog) SaveDeltas(ctx context.Context, run *quorum.Run) error {
	history, supersededCount := listHistory(run)
	if supersededCount == 0 {
		return nil
	}
	deltas := listDeltas(run)
	coverages, err := c.listCoverages(ctx, run)
	if err != nil {
		return err
	}
	mayOutlast := func(target, base *sealedManifest) bool {
		return slices.ContainsFunc(coverages, func(coverage quorum.Coverage) bool {
			isUncovered := func(stream Stream) bool { return !coverage.Includes(stream.Name) }
			return !slices.ContainsFunc(target.Streams, isUncovered) && slices.ContainsFunc(base.Streams, isUncovered)
		})
	}
	concurrency := runConcurrency
	if history[len(history)-1].ProcessCount >= minTableProcessCount { // the lists of each pair take hundreds of MB
		concurrency = 2
	}
	return parallel.RunWithLimit(ctx, supersededCount, concurrency, func(ctx context.Context, index int) error {
		id, baseID := history[index].Recording, history[index+1].Recording
		if facts, isKnown := c.manifestMemo.getFacts(id); isKnown && facts.oversizedBase == baseID || deltas[id] != nil || !hasManifest(run, id) {
			return nil
		}
		target, err := c.fetchManifest(ctx, event.Hash(id))
		if err != nil {
			return err
		}
		isOversized := func(deltaSize int) bool {
			isOversized := deltaSize > min(len(target.encoded)/2, object.MaxDataSize)
			if isOversized {
				c.manifestMemo.addFacts(target, baseID)
			}
			return isOversized
		}
		if isOversized(target.estimateMinDeltaSize()) {
			return nil
		}
		base, err := c.fetchManifest(ctx, event.Hash(baseID))
		if errors.Is(err, quorum.ErrNotFound) {
			base, err = c.rebuildManifest(ctx, run, deltas, baseID)
		}
		if err != nil || mayOutlast(target, base) { // a pinned recording must outlast those of later starts
			return err
		}
		if target.isCompact || base.isCompact { // their lists would repeat every command line
			return nil
		}
		encoded, err := json.Marshal(computeDelta(target, base))
		if err != nil || isOversized(len(encoded)) {
			return err
		}
		// A store that saw other recordings may have chosen another base.
		if err := c.client.PutRecord(ctx, run.Name, deltaPrefix+id.String(), encoded); !errors.Is(err, quorum.ErrConflict) {
			return err
		}
		return nil
	})
}

// selectSupersededPacks returns the packs of the superseded recordings that only a trailing worker has opened. It seals
// every minute, and no delta replaces a manifest that consists mostly of running scripts.
func selectSupersededPacks(run *quorum.Run) []quorum.Object {
	history, supersededCount := listHistory(run)
	isUnused := map[Hash]bool{}
	for _, summary := range history[:supersededCount] {
		request := repackPrefix + summary.Recording.String()
		isUnused[summary.Recording] = summary.IsRunning && hasRecordNamed(run, request+packOnlySuffix) && !hasRecordNamed(run, request)
	}
	return slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool {
		id, isFound := getRecordingID(listed)
		return !isFound || !isUnused[id] || !isPublishedObject(listed)
	})
}

// selectSuperseded returns the manifests that deltas have replaced, with their packs and derived files, and selectSupersededPacks.
func (c *Catalog) selectSuperseded(ctx context.Context, run *quorum.Run) ([]quorum.Object, error) {
	history, supersededCount := listHistory(run)
	deltas, ranks := listDeltas(run), map[Hash]int{}
	var ids []Hash
	for index, summary := range history {
		if ranks[summary.Recording] = index; index < supersededCount && deltas[summary.Recording] != nil && hasManifest(run, summary.Recording) {
			ids = append(ids, summary.Recording)
		}
	}
	ids = ids[:min(len(ids), maxCompactionCount)]
	isReplaced := make([]bool, len(ids))
	err := forEach(ctx, len(ids), func(ctx context.Context, index int) error {
		var delta manifestDelta
		if id := ids[index]; json.Unmarshal(deltas[id].Data, &delta) == nil && ranks[delta.Base] > ranks[id] {
			_, err := c.rebuildManifest(ctx, run, deltas, id)
			isReplaced[index] = err == nil // any reader may have saved a wrong delta
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var replaced []quorum.Object
	for _, listed := range run.ListObjects() {
		id, isFound := getRecordingID(listed)
		if index := slices.Index(ids, id); isFound && index >= 0 && isReplaced[index] && !storerpc.NeedsData(listed.Key, []string{summaryPrefix, deltaPrefix}) {
			replaced = append(replaced, listed)
		}
	}
	// A delta that only one store has must not replace a manifest that is saved.
	if len(replaced) > 0 {
		err = c.client.Repair(ctx, run)
	}
	for _, listed := range selectSupersededPacks(run) {
		if !slices.ContainsFunc(replaced, func(other quorum.Object) bool { return other.Key == listed.Key }) {
			replaced = append(replaced, listed)
		}
	}
	return replaced, err
}
