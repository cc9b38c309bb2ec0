package recording

// An agent saves a link and its blobs before the segment that names them, so a segment without them shows a loss. A manifest
// omits the blobs that no store has, and has a gap for each event that names one.
//
// Blobs can vanish and return while the streams stay the same. An empty record then says that a recording is outdated,
// so that its run is sealed again.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// codeLoss is what the stores lack of the blobs that one run names.
type codeLoss struct {
	// starts name an unlinked or absent blob.
	starts               [][]*streamScan
	isUnlinked, isAbsent map[event.Hash]bool
	// isDecided says that the stores could tell which blobs are absent.
	isDecided bool
	// absence, unless it is empty, names the groups that do not answer, and may have the blobs in isAbsent.
	absence string
}

// findUnreadableCode returns the blobs of scans that only an absent group of run can have. The rest can be read.
func (c *Catalog) findUnreadableCode(ctx context.Context, run *quorum.Run, scans []*streamScan) codeLoss {
	if len(run.AbsentGroups) == 0 {
		return codeLoss{}
	}
	loss, isNamed := codeLoss{isAbsent: map[event.Hash]bool{}, absence: describeAbsence(run)}, map[quorum.Hash]bool{}
	for _, scan := range scans {
		for hash := range scan.Blobs {
			isNamed[quorum.Hash(hash)] = true
		}
	}
	absent, _ := c.client.SelectUnreadableBlobs(ctx, run, slices.Collect(maps.Keys(isNamed))) // their reads report it
	for _, hash := range absent {
		loss.isAbsent[event.Hash(hash)] = true
	}
	return loss
}

// newGap returns the Kind and Detail of a gap for events whose blob is absent. content says what the blob is.
func (l *codeLoss) newGap(content string) event.Gap {
	if l.absence != "" {
		return event.Gap{Kind: event.GapUnverified, Detail: "no store that answers has " + content + ", and " + l.absence}
	}
	return event.Gap{Kind: event.GapDataLoss, Detail: "no store has " + content}
}

// findCodeLoss compares the blobs of the scanned starts with the links of the snapshot run, and with the blobs in the stores.
func (c *Catalog) findCodeLoss(ctx context.Context, run *quorum.Run, starts [][]*streamScan) (codeLoss, error) {
	loss := codeLoss{isUnlinked: map[event.Hash]bool{}, isAbsent: map[event.Hash]bool{}}
	if run.HasExpiryIntent() { // an expiry removes the objects of one group after another
		return loss, nil
	}
	links, isNamed := newLinkTable(run), map[quorum.Hash]bool{}
	starts = slices.Clone(starts)
	for index := range starts {
		starts[index] = slices.DeleteFunc(slices.Clone(starts[index]), func(scan *streamScan) bool { return !hasStream(run, scan.Stream.Name) })
		for _, scan := range starts[index] {
			for hash := range scan.Blobs {
				isNamed[quorum.Hash(hash)] = true
			}
		}
	}
	absent, err := c.client.SelectAbsentBlobs(ctx, run.Name, slices.Collect(maps.Keys(isNamed)))
	loss.isDecided = err == nil // otherwise CheckCode decides once the stores can
	for _, hash := range absent {
		loss.isAbsent[event.Hash(hash)] = true
	}
	for _, scans := range starts {
		unlinked, err := links.findUnlinkedBlobs(ctx, c.client, scans)
		if err != nil {
			return loss, err
		}
		if maps.Copy(loss.isUnlinked, unlinked); len(unlinked) > 0 || slices.ContainsFunc(scans, loss.namesAbsentBlob) {
			loss.starts = append(loss.starts, scans)
		}
	}
	return loss, ctx.Err()
}

func (l *codeLoss) namesAbsentBlob(scan *streamScan) bool {
	for hash := range scan.Blobs {
		if l.isAbsent[hash] {
			return true
		}
	}
	return false
}

// linkTable has the links that the agents have saved in one run.
type linkTable struct {
	byStream map[string][]quorum.Object
	// byAgent has the links without a stream. An agent of an earlier release relied on them in any stream.
	byAgent map[string][]quorum.Object
	// contents caches the links that have been read.
	contents map[object.Key][]quorum.Hash
}

func newLinkTable(run *quorum.Run) linkTable {
	table := linkTable{map[string][]quorum.Object{}, map[string][]quorum.Object{}, map[object.Key][]quorum.Hash{}}
	for _, listed := range run.ListObjects() {
		switch label, agent := listed.GetLabel(), storerpc.GetOwner(listed.Name); {
		case listed.Kind != object.KindLink:
		case hasStream(run, label):
			table.byStream[label] = append(table.byStream[label], listed)
		case label == "" || isStreamLink(listed):
			table.byAgent[agent] = append(table.byAgent[agent], listed)
		}
	}
	return table
}

// findUnlinkedBlobs returns the blobs of one start that none of its links has. It reads no link if each stream has linked as many blobs as it names.
func (t linkTable) findUnlinkedBlobs(ctx context.Context, client *quorum.Client, scans []*streamScan) (map[event.Hash]bool, error) {
	var links []quorum.Object
	unlinked := map[event.Hash]bool{}
	for _, scan := range scans {
		hashCount := 0
		for _, link := range t.byStream[scan.Stream.Name] {
			hashCount += int(link.GetContentSize()) / len(Hash{})
		}
		if hashCount < len(scan.Blobs) {
			maps.Copy(unlinked, scan.Blobs)
		}
	}
	for index := 0; index < len(scans) && len(unlinked) > 0; index++ {
		name := scans[index].Stream.Name
		links = append(append(links, t.byStream[name]...), t.byAgent[storerpc.GetOwner(name)]...)
	}
	for index := 0; index < len(links) && len(unlinked) > 0; index++ {
		hashes, isRead := t.contents[links[index].Key]
		if !isRead {
			var err error
			if hashes, err = client.ReadLink(ctx, links[index]); err != nil && !errors.Is(err, quorum.ErrNotFound) {
				return nil, err
			}
			t.contents[links[index].Key] = hashes
		}
		for _, hash := range hashes {
			delete(unlinked, event.Hash(hash))
		}
	}
	return unlinked, nil
}

// omitAbsentBlobs removes from manifest the blobs that no store has, and reports whether there were any.
func (s *sealer) omitAbsentBlobs(manifest *Manifest) bool {
	count := len(manifest.Blobs)
	for _, scanner := range s.scanners {
		if isAbsent := scanner.loss.code.isAbsent; len(isAbsent) > 0 {
			manifest.Blobs = slices.DeleteFunc(manifest.Blobs, func(hash Hash) bool { return isAbsent[event.Hash(hash)] })
		}
	}
	return len(manifest.Blobs) < count
}

// markAbsentBlobs makes manifest independent of the blobs that no store has. It reads the events of the streams that name one.
func (s *sealer) markAbsentBlobs(ctx context.Context, manifest *Manifest) error {
	if !s.omitAbsentBlobs(manifest) {
		return nil
	}
	gaps := map[event.ProcessKey][]GapEntry{}
	for _, scanner := range s.scanners {
		for _, scan := range scanner.listScans() {
			if !scanner.loss.code.namesAbsentBlob(scan) {
				continue
			}
			if err := s.catalog.collectBlobGaps(ctx, &scan.Stream, &scanner.loss.code, gaps); err != nil {
				return scan.Stream.WrapError(err)
			}
		}
	}
	for index := range manifest.Processes {
		process := &manifest.Processes[index]
		process.replaceEvents(gaps[event.ProcessKey{Script: manifest.Scripts[process.Script].ID, Number: process.Number}])
	}
	return nil
}

// addTemplateGaps adds to gaps one for each range of a segment whose template is absent.
func (l *codeLoss) addTemplateGaps(header *segment.Header, gaps map[event.ProcessKey][]GapEntry) {
	for _, summary := range header.Ranges {
		gap := l.newGap("the template of these events")
		gap.EventIndex, gap.FirstAccess = summary.FirstIndex, summary.FirstAccessCount+1
		gap.AccessCount = int64(summary.NextAccessCount - summary.FirstAccessCount)
		gaps[summary.Key] = append(gaps[summary.Key], GapEntry{Gap: gap, EventCount: summary.NextIndex - summary.FirstIndex})
	}
}

// collectBlobGaps adds to gaps one for each event of stream that names an absent blob, or needs an absent template.
func (c *Catalog) collectBlobGaps(
	ctx context.Context, stream *Stream, loss *codeLoss, gaps map[event.ProcessKey][]GapEntry,
) error {
	var decoder segment.Decoder
	var chain segment.Chain
	return c.client.ReadStream(ctx, stream.getRange(quorum.Position{}), func(stored quorum.Segment, _ quorum.Position) error {
		decoder.Reset()
		header, body, err := decoder.DecodeEntry(&chain, stored.Metadata, stored.Data)
		if err != nil {
			return err
		}
		if loss.isAbsent[header.Template] {
			loss.addTemplateGaps(header, gaps)
			return nil
		}
		readBlob := func(hash event.Hash) ([]byte, error) { return c.fetchRunBlob(ctx, stream.Run, hash) }
		if err := header.LoadTemplate(readBlob); err != nil {
			return err
		}
		decoded, err := decoder.DecodeRanges(header, body)
		if err != nil {
			return err
		}
		for rangeIndex, events := range decoded.Events {
			key, accessCount := decoded.Ranges[rangeIndex].Key, decoded.Ranges[rangeIndex].FirstAccessCount
			for index := range events {
				e := &events[index]
				gap := event.Gap{EventIndex: e.Index, FirstAccess: accessCount + 1}
				if e.Kind == event.KindEntry {
					accessCount, gap.FirstAccess, gap.AccessCount = e.Access, e.Access, 1
				} else if saved, _ := event.FindGap(e, accessCount); e.Kind == event.KindGap {
					accessCount += uint64(max(saved.AccessCount, 0))
				}
				if namesAnyBlob(e, loss.isAbsent) {
					described := loss.newGap(fmt.Sprintf("the code or payload of this %s", e.Call))
					gap.Kind, gap.Detail = described.Kind, described.Detail
					gaps[key] = append(gaps[key], GapEntry{Gap: gap, EventCount: 1})
				}
			}
		}
		return nil
	})
}

func namesAnyBlob(e *event.Event, hashes map[event.Hash]bool) bool {
	for role, content := range e.Buffers.All() {
		if role&event.RoleReference == 0 {
			continue
		}
		for hash := range event.Reference(content).ListBlobs {
			if hashes[hash] {
				return true
			}
		}
	}
	return false
}

// mergeOverlappingGaps sorts gaps, and joins those that overlap because two streams have the same events.
func mergeOverlappingGaps(gaps []GapEntry) (merged []GapEntry) {
	slices.SortStableFunc(gaps, func(a, b GapEntry) int { return cmp.Compare(a.EventIndex, b.EventIndex) })
	for _, gap := range gaps {
		if len(merged) == 0 || gap.EventIndex >= merged[len(merged)-1].EventIndex+merged[len(merged)-1].EventCount {
			merged = append(merged, gap)
		} else if last := &merged[len(merged)-1]; gap.EventIndex+gap.EventCount > last.EventIndex+last.EventCount {
			last.EventCount = gap.EventIndex + gap.EventCount - last.EventIndex
			last.AccessCount = int64(gap.FirstAccess-last.FirstAccess) + gap.AccessCount
		}
	}
	return merged
}

// replaceEvents replaces the events of each of gaps by that gap, unless no span has the first.
func (p *ProcessEntry) replaceEvents(gaps []GapEntry) {
	if len(gaps) == 0 {
		return
	}
	gaps = mergeOverlappingGaps(gaps)
	var spans []Span
	var replacedEnd uint64 // a gap may reach into the next span
	for _, span := range p.Spans {
		for ; len(gaps) > 0 && gaps[0].EventIndex < span.NextIndex; gaps = gaps[1:] {
			if gap, first := gaps[0], max(span.FirstIndex, replacedEnd); gap.EventIndex >= first {
				spans = append(spans, Span{Stream: span.Stream, FirstIndex: first, NextIndex: gap.EventIndex})
				replacedEnd, p.Gaps = gap.EventIndex+gap.EventCount, append(p.Gaps, gap)
				p.AccessCount -= min(p.AccessCount, uint64(gap.AccessCount))
			}
		}
		span.FirstIndex = max(span.FirstIndex, replacedEnd)
		spans = append(spans, span)
	}
	p.Spans = slices.DeleteFunc(spans, func(span Span) bool { return span.FirstIndex >= span.NextIndex })
	slices.SortStableFunc(p.Gaps, func(a, b GapEntry) int { return cmp.Compare(a.EventIndex, b.EventIndex) })
}

// linkSurvivingBlobs keeps the blobs of a recording that only other runs link. A failure costs a gap once those runs are gone.
func (s *sealer) linkSurvivingBlobs(ctx context.Context, id event.Hash) {
	for _, scanner := range s.scanners {
		var hashes []quorum.Hash
		for hash := range scanner.loss.code.isUnlinked {
			if !scanner.loss.code.isAbsent[hash] {
				hashes = append(hashes, quorum.Hash(hash))
			}
		}
		_, _ = s.catalog.client.LinkStoredBlobs(ctx, scanner.run.Name, id.String()+manifestLabel+"/", hashes)
	}
}

func (m *Manifest) hasLostData() bool {
	return slices.ContainsFunc(m.Processes, func(process ProcessEntry) bool {
		return slices.ContainsFunc(process.Gaps, func(gap GapEntry) bool { return isStoreLoss(gap.Gap) })
	})
}

// mayLackLinks reports whether a script of the manifest starts in a stream without a link. Release 0.2.0 seals such a run as complete.
func (m *Manifest) mayLackLinks(run *quorum.Run) bool {
	links := newLinkTable(run)
	return len(m.Blobs) > 0 && slices.ContainsFunc(m.Processes, func(process ProcessEntry) bool {
		if process.Parent != event.NoParent || len(process.Spans) == 0 {
			return false
		}
		stream := &m.Streams[process.Spans[0].Stream]
		isUnlabeled := func(link quorum.Object) bool { return link.GetLabel() == "" }
		return stream.Run == run.Name && len(links.byStream[stream.Name]) == 0 && !slices.ContainsFunc(links.byAgent[storerpc.GetOwner(stream.Name)], isUnlabeled)
	})
}

// isOutdated reports whether code or a host was lost, or has returned, after manifest was sealed from the same streams.
func (c *Catalog) isOutdated(ctx context.Context, manifest *Manifest, runs []*quorum.Run) (bool, error) {
	if c.hasOtherLostHosts(ctx, manifest) {
		return true, nil
	}
	hasAbsentBlob := func(checked *Manifest) (bool, error) {
		hashes := make([]quorum.Hash, len(checked.Blobs))
		for index, hash := range checked.Blobs {
			hashes[index] = quorum.Hash(hash)
		}
		absent, err := c.client.SelectAbsentBlobs(ctx, runs[0].Name, hashes)
		return len(absent) > 0, err
	}
	isSuspect, err := hasAbsentBlob(manifest)
	isSuspect = isSuspect || manifest.hasLostData() || slices.ContainsFunc(runs, manifest.mayLackLinks)
	if err != nil || !isSuspect || slices.ContainsFunc(runs, (*quorum.Run).HasExpiryIntent) {
		return false, err
	}
	sealer := c.newSealer(len(runs))
	if err := sealer.scanRuns(ctx, runs); err != nil {
		return false, err
	}
	current := sealer.buildManifest(isNeverLive)
	if sealer.omitAbsentBlobs(current); slices.Equal(current.Blobs, manifest.Blobs) {
		return current.hasLostData() && !manifest.hasLostData(), nil
	}
	_, err = hasAbsentBlob(current) // the scan takes a blob for present if the stores cannot tell
	return err == nil, err
}

func getOutdatedRecordName(id Hash) string { return summaryPrefix + id.String() + outdatedSuffix }

// CheckCode makes a sealed run unsealed if its recording is outdated. isCurrent is false if it was, or if the stores cannot tell yet.
func (c *Catalog) CheckCode(ctx context.Context, run *quorum.Run) (isCurrent bool, _ error) {
	status := DescribeRun(run)
	if !status.IsSealed {
		return true, nil
	}
	manifest, err := c.fetchRunManifest(ctx, run.Name, event.Hash(status.Recording))
	if errors.Is(err, quorum.ErrNotFound) { // the next command seals it again
		return true, nil
	} else if err != nil {
		return false, err
	}
	isOutdated, err := c.isOutdated(ctx, manifest.Manifest, []*quorum.Run{run})
	if isOutdated {
		return false, c.client.PutRecord(ctx, run.Name, getOutdatedRecordName(status.Recording), nil)
	} else if errors.Is(err, quorum.ErrNoQuorum) {
		return false, nil
	}
	return err == nil, err
}

// selectObsoleteOutdatedRecords returns the records of CheckCode whose recording is current again.
func (c *Catalog) selectObsoleteOutdatedRecords(ctx context.Context, run *quorum.Run) (obsolete []quorum.Object) {
	for _, summary := range listSummaries(run, summaryPrefix) {
		if !summary.isOutdated || summary.Input != HashRun(run) || run.HasExpiryIntent() {
			continue
		}
		if manifest, err := c.fetchManifest(ctx, event.Hash(summary.Recording)); err == nil {
			if isOutdated, err := c.isOutdated(ctx, manifest.Manifest, []*quorum.Run{run}); err == nil && !isOutdated {
				obsolete = append(obsolete, listRecords(run, getOutdatedRecordName(summary.Recording))...)
			}
		}
	}
	return obsolete
}
