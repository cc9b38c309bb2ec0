package recording

// An agent cannot tell a removed stream from a lost one, so it goes on saving a script whose run has been removed.
// A removal therefore also saves a tombstone for each script without an end, and the stores remove the
// remainder once it has stopped growing.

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

// scriptPrefix and a script's ID name a record that exists only as such a tombstone.
const scriptPrefix = "script/"

func getScriptRecordName(id event.ScriptID) string { return scriptPrefix + hex.EncodeToString(id[:]) }

// removeStoredRun removes a run, except for the combination that may have its name.
func (c *Catalog) removeStoredRun(ctx context.Context, run *quorum.Run) error {
	names, err := c.listUnfinishedScripts(ctx, run)
	if _, isUndecodable := errors.AsType[undecodableError](err); err != nil && !isUndecodable {
		return err
	}
	if err := c.client.RemoveRecords(ctx, run.Name, names); err != nil {
		return err
	}
	err = c.client.Remove(ctx, run.Name, aliasPrefix)
	if err == nil && len(names) > 0 && !DescribeRun(run).IsSealed {
		c.notify("a script of run %q has not ended: the run may be listed again until it has, and the stores then remove the rest", run.Name)
	}
	return err
}

// listUnfinishedScripts returns the record names of the scripts that have a process without an end, or without events that a spool may still hold.
func (c *Catalog) listUnfinishedScripts(ctx context.Context, run *quorum.Run) (names []string, err error) {
	if !run.IsVerified {
		return nil, fmt.Errorf("list run %q: %w: two caught-up stores or all three must answer", run.Name, quorum.ErrNoQuorum)
	}
	if status := DescribeRun(run); status.IsSealed && status.GapCount == 0 {
		return nil, nil
	}
	scanner := runScanner{client: c.client}
	if err := scanner.scanRun(ctx, run); err != nil {
		return nil, err
	}
	manifest := buildManifest(&scanSet{scans: scanner.listScans(), runs: []runState{{name: run.Name, isVerified: true}}, isLive: isAlwaysLive})
	for _, process := range manifest.Processes {
		if slices.ContainsFunc(process.Gaps, func(gap GapEntry) bool {
			return gap.Kind == event.GapStillRunning || gap.Kind == event.GapDataLoss || gap.Kind == event.GapLostTail
		}) {
			names = append(names, getScriptRecordName(manifest.Scripts[process.Script].ID))
		}
	}
	return slices.Compact(names), nil
}

// SelectRemainders returns the objects of the starts of a sealed run all of whose scripts have been removed.
func (c *Catalog) SelectRemainders(ctx context.Context, run *quorum.Run) ([]quorum.Object, error) {
	// A remainder lacks its first events. If none had been saved, it is a whole script, which is worth a check only if it would never expire.
	status := DescribeRun(run)
	if !status.IsSealed || status.IsPinned || status.IsMarked || !status.IsIncomplete && !status.HasFailed {
		return nil, nil
	}
	manifest, err := c.fetchManifest(ctx, event.Hash(status.Recording))
	if err != nil {
		return nil, err
	}
	var records []object.Info
	for _, script := range manifest.Scripts {
		records = append(records, object.Info{Key: object.Key{Run: run.Name, Kind: object.KindRecord, Name: getScriptRecordName(script.ID)}})
	}
	removed, err := c.client.SelectRemoved(ctx, records)
	if err != nil || len(removed) == 0 {
		return nil, err
	}
	starts, err := c.ScanStarts(ctx, run)
	if err != nil {
		return nil, err
	}
	isKept := func(id event.ScriptID) bool {
		return !slices.ContainsFunc(removed, func(record object.Info) bool { return record.Name == getScriptRecordName(id) })
	}
	remainders := slices.DeleteFunc(slices.Clone(starts), func(start Start) bool { return slices.ContainsFunc(start.ScriptIDs, isKept) })
	return c.SelectStarts(ctx, run, starts, remainders, quorum.Coverage{})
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
		removed, err := c.client.SelectRemoved(ctx, []object.Info{{Key: object.Key{Run: run.Name, Kind: object.KindStream, Name: link.GetLabel()}}})
		if err != nil {
			return nil, err
		} else if len(removed) == 0 {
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
