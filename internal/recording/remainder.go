package recording

// An agent cannot tell a removed stream from a lost one, so it goes on saving a script whose run has been removed.
// A removal therefore also saves a tombstone for each script without an end, and the stores remove the
// remainder once it has stopped growing. An agent that is killed before a confirmation saves an end again, so the latest other scripts get one too.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// scriptPrefix and a script's ID name a record that exists only as such a tombstone. The prefix alone says that the run has one.
const scriptPrefix = "script/"

// endedPrefix is scriptPrefix for the latest scripts, with or without an end. It does not apply to restored streams.
const endedPrefix = "ended/"

func getScriptRecordName(id event.ScriptID) string { return scriptPrefix + hex.EncodeToString(id[:]) }

func getEndedRecordName(id event.ScriptID) string { return endedPrefix + hex.EncodeToString(id[:]) }

// removeStoredRun removes a run, except for the combination that may have its name.
// Unless force is set, it fails with quorum.ErrPinned if the run has been pinned meanwhile.
func (c *Catalog) removeStoredRun(ctx context.Context, runName string, force bool) error {
	run, err := c.client.GetRun(ctx, runName) // a script may have started while the caller waited for a store
	if err != nil {
		return err
	}
	names, endedNames, err := c.listUnfinishedScripts(ctx, run)
	if _, isUndecodable := errors.AsType[undecodableError](err); err != nil && !isUndecodable {
		return err
	}
	if len(names) > 0 {
		names = append(names, scriptPrefix)
	}
	err = c.client.RemoveWithOptions(ctx, run.Name, quorum.RemovalOptions{
		Force: force, KeptPrefixes: []string{aliasPrefix}, EarlierRecords: names, SharedRecords: endedNames,
	})
	if err == nil && len(names) > 0 && !DescribeRun(run).IsSealed {
		c.notify("a script of run %q has not ended: the run may be listed again until it has, and the stores then remove the rest", run.Name)
	}
	if err == nil {
		c.noteUnknownScriptsOfRemoved(ctx, run)
	}
	return err
}

// checkUnpinned fails with quorum.ErrPinned if a new listing of runName has a pin, unless force is set.
func (c *Catalog) checkUnpinned(ctx context.Context, runName string, force bool) error {
	if force {
		return nil
	}
	current, err := c.getVerifiedRun(ctx, runName)
	if err == nil && current.IsPinned {
		return fmt.Errorf("remove %q: %w", runName, quorum.ErrPinned)
	}
	return err
}

// listUnfinishedScripts returns the record names of the scripts that have a process without an end, or without events that a spool may still hold.
// endedNames is the result of listLatestScripts.
func (c *Catalog) listUnfinishedScripts(ctx context.Context, run *quorum.Run) (names, endedNames []string, err error) {
	if !run.IsVerified {
		return nil, nil, fmt.Errorf("list run %q: %w: %s", run.Name, quorum.ErrNoQuorum,
			cmp.Or(describeAbsence(run), "two caught-up stores or all three must answer"))
	}
	if status := DescribeRun(run); status.IsSealed && status.GapCount == 0 {
		if manifest, err := c.loadCurrentManifest(ctx, run, &status); err == nil { // a lost one must not prevent the removal
			endedNames = listLatestScripts(manifest)
		}
		return nil, endedNames, nil
	}
	manifest, err := c.scanLiveRun(ctx, run)
	if err != nil {
		return nil, nil, err
	}
	for _, process := range manifest.Processes {
		if slices.ContainsFunc(process.Gaps, func(gap GapEntry) bool {
			return gap.Kind == event.GapStillRunning || gap.Kind == event.GapDataLoss || gap.Kind == event.GapLostTail
		}) {
			names = append(names, getScriptRecordName(manifest.Scripts[process.Script].ID))
		}
	}
	return slices.Compact(names), listLatestScripts(manifest), nil
}

// listLatestScripts returns endedPrefix, and its record names for the scripts of manifest that have started last.
func listLatestScripts(manifest *Manifest) []string {
	const maxScriptCount = 4096
	names := []string{endedPrefix}
	scripts := slices.SortedFunc(slices.Values(manifest.Scripts), func(a, b event.Script) int { return b.StartTime.Compare(a.StartTime) })
	for _, script := range scripts[:min(len(scripts), maxScriptCount)] {
		names = append(names, getEndedRecordName(script.ID))
	}
	return names
}

// SelectRemovedScriptObjects returns the objects of the starts all of whose scripts have been removed,
// except those of combinations for which keepsRuns holds. isPending says that such a start is still growing.
func (c *Catalog) SelectRemovedScriptObjects(
	ctx context.Context, run *quorum.Run, keepsRuns func(*Summary) bool,
) (_ []quorum.Object, isPending bool, _ error) {
	isRemoved, err := c.findRemovedScripts(ctx, run)
	if err != nil || len(isRemoved) == 0 {
		return nil, false, err
	}
	coverage, coverageErr := c.GetCoverage(ctx, run, keepsRuns)
	ages, err := c.client.GetStreamAges(ctx, run)
	isRestored, restoredErr := c.findRestoredStreams(ctx, run)
	if err = cmp.Or(coverageErr, err, restoredErr); err != nil {
		return nil, false, err
	}
	isSealed := DescribeRun(run).IsSealed
	isKept := func(start Start) bool {
		mayRepeatEnd := !slices.ContainsFunc(start.StreamNames, func(name string) bool { return isRestored[name] })
		isScriptKept := func(id event.ScriptID) bool {
			return !isRemoved[getScriptRecordName(id)] && (!mayRepeatEnd || !isRemoved[getEndedRecordName(id)])
		}
		if slices.ContainsFunc(start.ScriptIDs, isScriptKept) ||
			slices.ContainsFunc(start.StreamNames, coverage.Includes) || !isSealed && len(start.ScriptIDs) == 0 {
			return true
		}
		isGrowing := !isSealed && slices.ContainsFunc(start.StreamNames, func(name string) bool { return ages.Saved[name] < silentStreamAge })
		isPending = isPending || isGrowing
		return isGrowing
	}
	// A scan from the checkpoint is cheap enough for every pass, but cannot justify a deletion.
	starts, err := c.scanStartsWith(ctx, run, c.newSealer(1), false)
	if err != nil || len(slices.DeleteFunc(starts, isKept)) == 0 {
		return nil, isPending, err
	}
	if starts, err = c.ScanStarts(ctx, run); err != nil {
		return nil, isPending, err
	}
	objects, err := c.SelectStarts(ctx, run, starts, slices.DeleteFunc(slices.Clone(starts), isKept), coverage)
	return objects, isPending, err
}

// findRestoredStreams returns the names of the run's streams that exist although a tombstone names them.
func (c *Catalog) findRestoredStreams(ctx context.Context, run *quorum.Run) (map[string]bool, error) {
	names, isRestored := make([]string, len(run.Streams)), map[string]bool{}
	for index, stream := range run.Streams {
		names[index], isRestored[stream.Name] = stream.Name, true
	}
	unnamed, err := c.listLostStreams(ctx, run, names)
	for _, name := range unnamed {
		delete(isRestored, name)
	}
	return isRestored, err
}

// findRemovedScripts returns the record names of the run's scripts that have a tombstone. It returns none of a pinned or marked run.
func (c *Catalog) findRemovedScripts(ctx context.Context, run *quorum.Run) (map[string]bool, error) {
	selectRemoved := func(names []string) (map[string]bool, error) {
		var records []object.Info
		for _, name := range names {
			records = append(records, object.Info{Key: object.Key{Run: run.Name, Kind: object.KindRecord, Name: name}})
		}
		removed, err := c.client.SelectRemoved(ctx, records)
		isRemoved := map[string]bool{}
		for _, record := range removed {
			isRemoved[record.Name] = true
		}
		return isRemoved, err
	}
	status := DescribeRun(run)
	if len(run.Streams) == 0 || status.IsPinned || status.IsMarked {
		return nil, nil
	}
	// Earlier releases saved no tombstone for the prefix, so a run that would never expire is always examined.
	if !status.IsSealed || status.IsClean() {
		if isRemoved, err := selectRemoved([]string{scriptPrefix, endedPrefix}); err != nil || len(isRemoved) == 0 {
			return nil, err
		}
	}
	manifest, err := c.loadCurrentManifest(ctx, run, &status)
	if err != nil {
		return nil, err
	}
	if len(manifest.Scripts) == 0 { // an agent has saved only a segment without events after the removal
		return selectRemoved([]string{scriptPrefix, endedPrefix})
	}
	var names []string
	for _, script := range manifest.Scripts {
		names = append(names, getScriptRecordName(script.ID), getEndedRecordName(script.ID))
	}
	return selectRemoved(names)
}

func (c *Catalog) loadCurrentManifest(ctx context.Context, run *quorum.Run, status *RunStatus) (*Manifest, error) {
	if !status.IsSealed {
		return c.scanLiveRun(ctx, run)
	}
	sealed, err := c.fetchManifest(ctx, event.Hash(status.Recording))
	if err != nil {
		return nil, err
	}
	return sealed.Manifest, nil
}

// scanLiveRun returns the manifest of a verified snapshot in which each process without an end is still running.
func (c *Catalog) scanLiveRun(ctx context.Context, run *quorum.Run) (*Manifest, error) {
	scanner := runScanner{client: c.client}
	if err := scanner.scanRun(ctx, run); err != nil {
		return nil, err
	}
	return buildManifest(&scanSet{scans: scanner.listScans(), runs: []runState{{name: run.Name, isVerified: true}}, isLive: isAlwaysLive}), nil
}

// getStreamTag returns what precedes the first "-" in the last part of the name of a window or a memory checkpoint.
func getStreamTag(streamName string) string {
	return FormatID(Hash(sha256.Sum256([]byte(streamName))))
}

// selectStrayDerived returns the windows and memory checkpoints whose stream is gone. Their
// writer may finish one after the run's removal, when its name is in use again.
func selectStrayDerived(run *quorum.Run) []quorum.Object {
	isPresent := map[string]bool{}
	for _, stream := range run.Streams {
		isPresent[getStreamTag(stream.Name)] = true
	}
	return slices.DeleteFunc(slices.Clone(run.Derived), func(derived quorum.Object) bool {
		tag, _, _ := strings.Cut(path.Base(derived.Name), "-")
		return isPresent[tag] || !strings.HasPrefix(derived.Name, windowPrefix) && !strings.HasPrefix(derived.Name, memoryPrefix)
	})
}

// selectStrayLinks returns the links of a sealed run whose stream has been removed, and whose blobs no other stream uses.
func (c *Catalog) selectStrayLinks(ctx context.Context, run *quorum.Run) (stray []quorum.Object, err error) {
	status := DescribeRun(run)
	for _, link := range run.ListObjects() {
		if _, isOfRecording := getRecordingID(link); !status.IsSealed || link.Kind != object.KindLink || isOfRecording || link.GetLabel() == "" || hasStream(run, link.GetLabel()) {
			continue
		}
		lost, err := c.listLostStreams(ctx, run, []string{link.GetLabel()})
		if err != nil {
			return nil, err
		} else if len(lost) > 0 {
			continue
		}
		hashes, linkErr := c.client.ReadLink(ctx, link)
		manifest, err := c.fetchManifest(ctx, event.Hash(status.Recording))
		if err = cmp.Or(linkErr, err); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(hashes, func(hash quorum.Hash) bool { return slices.Contains(manifest.Blobs, Hash(hash)) }) {
			stray = append(stray, link)
		}
	}
	return stray, nil
}
