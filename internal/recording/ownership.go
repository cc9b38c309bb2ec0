package recording

// Nothing fences a writer against a removal: a seal, the upload of a pack or an agent may save an object after
// its run is gone. Instead every object names what it belongs to, and is garbage once that has a tombstone.
//
//	link "AGENT STREAM/HASH"                     the stream
//	record "witness1/AGENT STREAM"               the stream
//	link "ID/manifest/HASH", "ID/pack/HASH"      the recording
//	record "PREFIX/ID..."                        the recording
//	a recording                                  all its streams
//	anything else but the name of a combination  the run, for as long as it has a stream
//
// The links of version 0.1.0 have no label. Their names are hashes of the same owners.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// The labels of a recording's links follow its ID.
const (
	manifestLabel = "/manifest"
	packLabel     = quorum.PackLabelSuffix
)

var recordingPrefixes = []string{summaryPrefix, deltaPrefix, repackPrefix, packPrefix, derivedPrefix}

// getRecordingID returns the recording that the name of an object says it belongs to.
func getRecordingID(listed quorum.Object) (id Hash, isFound bool) {
	text, rest, _ := strings.Cut(listed.Name, "/")
	switch {
	case listed.Kind == object.KindRecord && slices.Contains(recordingPrefixes, text+"/"):
		text, _, _ = strings.Cut(rest, "/")
	case listed.Kind != object.KindLink || listed.GetLabel() != text+manifestLabel && listed.GetLabel() != text+packLabel:
		return id, false
	}
	err := id.UnmarshalText([]byte(text))
	return id, err == nil
}

// getManifestLinkNames returns the present name of the link to a manifest, and that in version 0.1.0.
func getManifestLinkNames(id Hash) []string {
	hashes := []quorum.Hash{quorum.Hash(id)}
	return []string{quorum.GetLinkName(id.String()+manifestLabel+"/", hashes), quorum.GetLinkName(id.String(), hashes)}
}

// hasManifest reports whether the run links the whole manifest of a recording.
func hasManifest(run *quorum.Run, id Hash) bool {
	return slices.ContainsFunc(getManifestLinkNames(id), run.HasLink)
}

// IsManifestRemoved reports whether run has only the summary of the recording.
func (s *Summary) IsManifestRemoved(run *quorum.Run) bool { return !hasManifest(run, s.Recording) }

// isUnlabeledRecordingLink reports whether version 0.1.0 saved a link for some recording.
func isUnlabeledRecordingLink(listed quorum.Object) bool {
	return listed.Kind == object.KindLink && listed.GetLabel() == "" && storerpc.GetOwner(listed.Name) == ""
}

// selectRecordingObjects returns the objects of run that belong to the recordings ids.
func (c *Catalog) selectRecordingObjects(ctx context.Context, run *quorum.Run, ids []Hash) (selected []quorum.Object, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	for _, listed := range run.ListObjects() {
		id, isFound := getRecordingID(listed)
		isSelected := isFound && slices.Contains(ids, id)
		if isUnlabeledRecordingLink(listed) {
			hashes, err := c.client.ReadLink(ctx, listed)
			if err != nil {
				return nil, err
			}
			isSelected = slices.ContainsFunc(ids, func(id Hash) bool { return quorum.GetLinkName(id.String(), hashes) == listed.Name })
		}
		if isSelected {
			selected = append(selected, listed)
		}
	}
	return selected, nil
}

// isRecordingRemoved reports whether a stream or the manifest of one of the run's recordings has been removed on purpose.
func (c *Catalog) isRecordingRemoved(ctx context.Context, run *quorum.Run, id Hash) (bool, error) {
	var parts []object.Info
	streams, err := c.listSealedStreams(ctx, run, id)
	switch {
	case errors.Is(err, quorum.ErrNotFound) && !hasManifest(run, id):
		for _, name := range getManifestLinkNames(id) {
			parts = append(parts, object.Info{Key: object.Key{Run: run.Name, Kind: object.KindLink, Name: name}})
		}
	case errors.Is(err, quorum.ErrNotFound): // its upload has not finished
	case err != nil:
		return false, err
	default:
		for _, stream := range streams {
			if stream.Run != run.Name || !hasStream(run, stream.Name) {
				parts = append(parts, object.Info{Key: object.Key{Run: stream.Run, Kind: object.KindStream, Name: stream.Name}, Position: stream.getEnd()})
			}
		}
	}
	removed, err := c.client.SelectRemoved(ctx, parts)
	if err != nil {
		return false, err
	}
	return c.isAnyGone(ctx, removed)
}

// isAnyGone reports whether one of removed, which have tombstones, is no stream of its run any longer, and has not been copied and then lost.
func (c *Catalog) isAnyGone(ctx context.Context, removed []object.Info) (bool, error) {
	namesByRun := map[string][]string{}
	for _, part := range removed {
		namesByRun[part.Run] = append(namesByRun[part.Run], part.Name)
	}
	for runName, names := range namesByRun {
		current, err := c.client.GetRun(ctx, runName)
		if err != nil {
			return false, err
		}
		// A cancelled expiry leaves a tombstone for a stream that has been copied.
		if !current.IsVerified || !slices.ContainsFunc(names, func(name string) bool { return !hasStream(current, name) }) {
			continue
		}
		if isLostCopy, err := c.client.FindLostCopies(ctx, current, names); err != nil || len(isLostCopy) == 0 {
			return err == nil, err
		}
	}
	return false, nil
}

func hasStream(run *quorum.Run, name string) bool {
	_, isFound := slices.BinarySearchFunc(run.Streams, name, func(stream quorum.Object, name string) int { return strings.Compare(stream.Name, name) })
	return isFound
}

// CombinationState is what the caller of SelectGarbage knows of a recording that includes other runs.
type CombinationState struct {
	// MayBeRemoved says that one of its runs seems to have lost streams.
	MayBeRemoved bool
	// KeepsRuns says that its summary is needed even then, to keep the remaining runs.
	KeepsRuns bool
	// HasAllRuns says that each of its runs still has its summary, which is needed if one of them fails later.
	HasAllRuns bool
	// KeptUntil, unless it is zero, is the time after which a start is not kept if the manifest is gone: that of the seal, or of a later first failure.
	KeptUntil time.Time
}

// SelectGarbage returns the objects of a verified snapshot that nothing can read any longer, or that a smaller one has replaced.
func (c *Catalog) SelectGarbage(ctx context.Context, run *quorum.Run, getState func(*Summary) CombinationState) ([]quorum.Object, error) {
	isAliasNeeded, err := c.isAliasNeeded(ctx, run)
	if err != nil {
		return nil, err
	}
	if len(run.Streams) == 0 {
		return c.selectOrphans(ctx, run, isAliasNeeded)
	}
	removedIDs, keptSummaryIDs, err := c.listRemovedRecordings(ctx, run, getState)
	if err != nil {
		return nil, err
	}
	garbage, err := c.selectRecordingObjects(ctx, run, removedIDs)
	if err != nil {
		return nil, err
	}
	garbage = slices.DeleteFunc(garbage, func(listed quorum.Object) bool {
		id, _ := getRecordingID(listed)
		return strings.HasPrefix(listed.Name, summaryPrefix) && slices.Contains(keptSummaryIDs, id)
	})
	if !isAliasNeeded {
		garbage = append(garbage, slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { return !isAliasRecord(listed) })...)
	}
	checkpoints := listCheckpoints(run)
	stray, strayErr := c.selectStrayLinks(ctx, run)
	superseded, err := c.selectSuperseded(ctx, run)
	derived, derivedErr := c.excludeLostCheckpoints(ctx, run, selectStrayDerived(run))
	witnesses, witnessErr := c.selectStrayWitnesses(ctx, run)
	garbage = slices.Concat(garbage, checkpoints[:max(len(checkpoints)-1, 0)], stray, superseded, derived, witnesses, c.selectObsoleteOutdatedRecords(ctx, run))
	return garbage, cmp.Or(strayErr, err, derivedErr, witnessErr)
}

// isAliasNeeded reports whether run has the name of a combination that is pinned or still has all its runs.
func (c *Catalog) isAliasNeeded(ctx context.Context, run *quorum.Run) (bool, error) {
	alias, isAlias := FindAlias(run)
	if !isAlias || run.IsPinned {
		return isAlias, nil
	}
	_, err := c.GetMemberRuns(ctx, run.Name, alias.Runs)
	if !errors.Is(err, ErrNotFound) {
		return true, err
	}
	if areQuarantined, err := c.areMembersQuarantined(ctx, &alias); areQuarantined || err != nil {
		return true, err
	}
	return c.areMembersLost(ctx, &alias)
}

// selectOrphans returns the garbage of a run without streams. An agent saves a script's registration before
// anything else, so only a writer that raced with a removal leaves such objects, or the loss of a group (lost_streams.go).
func (c *Catalog) selectOrphans(ctx context.Context, run *quorum.Run, isAliasNeeded bool) ([]quorum.Object, error) {
	// A restore from a quarantine saves the pins before the streams.
	if IsFailureGroup(run.Name) || c.mayBeQuarantined(ctx, run.Name) {
		return nil, nil
	}
	// One store's tombstone hides a stream from a listing, so the stores have to confirm that there is none.
	if ages, err := c.client.GetStreamAges(ctx, run); err != nil || len(ages.Saved) > 0 || run.HasExpiryIntent() {
		return nil, err
	}
	kept, err := c.selectOfLostStreams(ctx, run)
	if err != nil {
		return nil, err
	}
	isKept := map[object.Key]bool{}
	for _, listed := range kept {
		isKept[listed.Key] = true
	}
	return slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool {
		return isKept[listed.Key] || isAliasNeeded && (isAliasRecord(listed) || isPinOrMark(listed))
	}), nil
}

func (c *Catalog) listRemovedRecordings(ctx context.Context, run *quorum.Run, getState func(*Summary) CombinationState) (removedIDs, keptSummaryIDs []Hash, err error) {
	summaries, deltas := map[Hash]*Summary{}, listDeltas(run)
	for _, listed := range run.ListObjects() {
		if id, isFound := getRecordingID(listed); isFound {
			summaries[id] = nil
		}
	}
	for _, summary := range listSummaries(run, summaryPrefix) {
		summaries[summary.Recording] = &summary
	}
	input := HashRun(run)
	for id, summary := range summaries {
		state := CombinationState{MayBeRemoved: summary == nil || summary.Input != input && deltas[id] == nil}
		if summary != nil && len(summary.Runs) > 1 {
			state = getState(summary)
		}
		if !state.MayBeRemoved {
			continue
		}
		isRemoved, err := c.isRecordingRemoved(ctx, run, id)
		if err != nil {
			return nil, nil, err
		}
		// A pack is saved after the summary and the manifest, so without both it has outlived them.
		if isRemoved || summary == nil && !hasManifest(run, id) {
			removedIDs = append(removedIDs, id)
		}
		if state.KeepsRuns || state.HasAllRuns {
			keptSummaryIDs = append(keptSummaryIDs, id)
		}
	}
	return removedIDs, keptSummaryIDs, nil
}

// SelectStarts returns what goes when the starts expired, of all starts of run, do. That includes
// every recording of the run that has more than coverage, since each has some of their streams or will be sealed again.
func (c *Catalog) SelectStarts(ctx context.Context, run *quorum.Run, starts, expired []Start, coverage quorum.Coverage) ([]quorum.Object, error) {
	if len(expired) == 0 {
		return nil, nil
	}
	isExpired, isLabeled := map[string]bool{}, map[string]bool{}
	for _, start := range expired {
		for _, name := range start.StreamNames {
			isExpired[name] = true
		}
	}
	objects := run.ListObjects()
	for _, listed := range objects {
		isLabeled[listed.GetLabel()] = isLabeled[listed.GetLabel()] || listed.Kind == object.KindLink
	}
	// An agent's links without a label stay for as long as a start that may have saved them.
	needsUnlabeledLinks := map[string]bool{}
	kept := slices.DeleteFunc(slices.Clone(starts), func(start Start) bool { return isExpired[start.StreamNames[0]] })
	for _, start := range kept {
		if !slices.ContainsFunc(start.StreamNames, func(name string) bool { return isLabeled[name] }) {
			for _, name := range start.StreamNames {
				needsUnlabeledLinks[storerpc.GetOwner(name)] = true
			}
		}
	}
	// An agent that is restarted may leave a link without a stream. That goes with the agent's last start, or it would look like a loss.
	isAgentGone := map[string]bool{}
	for name := range isExpired {
		isAgentGone[storerpc.GetOwner(name)] = true
	}
	for _, stream := range run.Streams {
		if !isExpired[stream.Name] {
			delete(isAgentGone, storerpc.GetOwner(stream.Name))
		}
	}
	isCovered, hasWindows, isScriptKept := findCoveredRecordings(run, coverage), len(ListWindows(run)) > 0, map[string]bool{}
	for _, start := range kept {
		for _, id := range start.ScriptIDs {
			isScriptKept[id.String()] = true
		}
	}
	var isNamed map[Hash]bool
	if len(kept) > 0 {
		var err error
		if isNamed, err = c.findNamedCombinations(ctx, run); err != nil {
			return nil, err
		}
	}
	selected := slices.DeleteFunc(objects, func(listed quorum.Object) bool {
		id, isOfRecording := getRecordingID(listed)
		switch {
		case isAliasRecord(listed) || listed.Kind == object.KindExpiry || listed.Kind == object.KindPin:
			return true
		case strings.HasPrefix(listed.Name, summaryPrefix) && isNamed[id] && listed.Name != getUnnamedRecordName(id):
			return true // its name goes on to mean the remaining starts
		case isOfRecording && hasWindows && isPublishedObject(listed): // the windows have events of expired starts, so it is published again
			return false
		case listed.Kind == object.KindDerived && strings.HasPrefix(listed.Name, memoryPrefix):
			return isScriptKept[strings.Split(listed.Name, "/")[1]]
		case isOfRecording && isCovered[id] || isUnlabeledRecordingLink(listed) && !coverage.IsEmpty():
			return true
		case len(expired) == len(starts) || isOfRecording || listed.Kind == object.KindDerived:
			return false
		case listed.Kind == object.KindStream:
			return !isExpired[listed.Name]
		case listed.Kind == object.KindLink && listed.GetLabel() == "":
			return needsUnlabeledLinks[storerpc.GetOwner(listed.Name)]
		case isStreamLink(listed) && isAgentGone[storerpc.GetOwner(listed.Name)]:
			return false
		default:
			return listed.Kind != object.KindLink || !isExpired[listed.GetLabel()]
		}
	})
	if _, obsolete := listLossRecords(run); len(kept) > 0 { // they would take restored streams that have expired for lost
		selected = append(selected, obsolete...)
	}
	return c.excludeNeededLinks(ctx, run, selected, kept)
}

// isPublishedObject reports whether an object of a recording holds, announces or requests its pack or a derived file.
func isPublishedObject(listed quorum.Object) bool {
	return storerpc.NeedsData(listed.Key, []string{repackPrefix, packPrefix, derivedPrefix}) || listed.Kind == object.KindLink && strings.HasSuffix(listed.GetLabel(), packLabel)
}

// findCoveredRecordings returns the recordings that may have only covered streams of run. SelectGarbage later finds those that had others.
func findCoveredRecordings(run *quorum.Run, coverage quorum.Coverage) map[Hash]bool {
	var segmentCount uint64
	for _, stream := range run.Streams {
		if coverage.Includes(stream.Name) {
			segmentCount += stream.Length
		}
	}
	isCovered := map[Hash]bool{}
	for _, summary := range listSummaries(run, summaryPrefix) {
		isCovered[summary.Recording] = segmentCount > 0 && (len(summary.Runs) > 1 || summary.SegmentCount <= segmentCount)
	}
	return isCovered
}

// excludeNeededLinks returns selected without the unlabeled links on which a start in kept depends.
// A start that was running or in the spool during the upgrade of its agent has links of both kinds.
func (c *Catalog) excludeNeededLinks(ctx context.Context, run *quorum.Run, selected []quorum.Object, kept []Start) ([]quorum.Object, error) {
	isUnlabeledLink := func(listed quorum.Object) bool { return listed.Kind == object.KindLink && listed.GetLabel() == "" }
	if len(kept) == 0 || !slices.ContainsFunc(selected, isUnlabeledLink) {
		return selected, nil
	}
	links := slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { return listed.Kind != object.KindLink })
	contents := make([][]quorum.Hash, len(links))
	err := forEach(ctx, len(links), func(ctx context.Context, index int) (err error) {
		contents[index], err = c.client.ReadLink(ctx, links[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	type labeledBlob struct {
		label string
		hash  Hash
	}
	isLinked, hashesByKey := map[labeledBlob]bool{}, map[object.Key][]quorum.Hash{}
	for index, link := range links {
		hashesByKey[link.Key] = contents[index]
		for _, hash := range contents[index] {
			isLinked[labeledBlob{link.GetLabel(), Hash(hash)}] = true
		}
	}
	isNeeded := map[Hash]bool{} // the link of another start does not count, since that may expire later
	for _, start := range kept {
		for _, hash := range start.Blobs {
			isNeeded[hash] = isNeeded[hash] || !slices.ContainsFunc(start.StreamNames, func(name string) bool { return isLinked[labeledBlob{name, hash}] })
		}
	}
	return slices.DeleteFunc(selected, func(listed quorum.Object) bool {
		return isUnlabeledLink(listed) && slices.ContainsFunc(hashesByKey[listed.Key], func(hash quorum.Hash) bool { return isNeeded[Hash(hash)] })
	}), nil
}
