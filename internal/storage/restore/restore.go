// Package restore appends the runs of backups to running stores.
//
// It only adds: no tombstone and no intent of a backup is copied, so nothing that the stores have saved since can be
// lost. An object that the stores or one of the backups know as removed stays so. Each run is taken from all backups
// together, in an order in which the stores take no part of it for garbage, and an interrupted restore can be
// repeated.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
)

const (
	batchRunCount = 512
	// runConcurrency runs are restored at once, and objectConcurrency objects of each.
	runConcurrency, objectConcurrency = 32, 8
)

// Outcome says what has become of a run.
type Outcome string

// The outcomes of a run.
const (
	OutcomeRestored Outcome = "restored"
	// OutcomePresent says that the stores had all of it.
	OutcomePresent Outcome = "present"
	// OutcomeRemoved says that it has expired or been removed since the backup began.
	OutcomeRemoved Outcome = "removed"
	OutcomeFailed  Outcome = "failed"
)

// Backups are those of the groups of one fleet.
type Backups []*store.BackupReader

// OpenBackups takes directories that are backups, or have them as subdirectories. The caller closes the result.
func OpenBackups(directories []string) (backups Backups, _ error) {
	for _, directory := range directories {
		paths := []string{directory}
		entries, err := os.ReadDir(directory)
		if !store.IsBackup(directory) {
			paths = nil
			for _, entry := range entries {
				if entry.IsDir() && entry.Name() != "lost+found" {
					paths = append(paths, filepath.Join(directory, entry.Name()))
				}
			}
		}
		if err == nil && !slices.ContainsFunc(paths, store.IsBackup) {
			err = fmt.Errorf("directory %s has no backup.json, so it is no finished backup", directory)
		}
		for index := 0; index < len(paths) && err == nil; index++ {
			var opened *store.BackupReader
			if opened, err = store.OpenBackup(paths[index]); err == nil {
				backups = append(backups, opened)
			}
		}
		if err != nil {
			backups.Close()
			return nil, err
		}
	}
	return backups, nil
}

// Close closes each backup.
func (b Backups) Close() {
	for _, backup := range b {
		backup.Close()
	}
}

// ListMissingGroups returns the sorted groups of the fleet that have no backup among b.
func (b Backups) ListMissingGroups() (names []string) {
	for _, backup := range b {
		names = append(names, backup.Manifest.FleetGroupNames...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return slices.ContainsFunc(b, func(backup *store.BackupReader) bool { return backup.Manifest.GroupName == name })
	})
}

// RestoreRuns saves the revocations and the runs of the backups. It calls report, one call at a time, with the outcome
// of each run, and goes on after a run that has failed.
func (b Backups) RestoreRuns(ctx context.Context, client *quorum.Client, report func(string, Outcome, error)) error {
	for _, backup := range b {
		if _, err := client.SaveMissingRevocations(ctx, backup.ListRevocations()); err != nil {
			return err
		}
	}
	var mutex sync.Mutex
	for after := ""; ; {
		var names []string
		for _, backup := range b {
			listed, err := backup.ListRunNames(after, batchRunCount)
			if names = append(names, listed...); err != nil {
				return err
			}
		}
		if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) == 0 {
			return nil
		}
		names = names[:min(len(names), batchRunCount)]
		after = names[len(names)-1]
		err := parallel.RunWithLimit(ctx, len(names), runConcurrency, func(ctx context.Context, index int) error {
			outcome, err := b.restoreRun(ctx, client, names[index])
			if errors.Is(err, quorum.ErrNoQuorum) || errors.Is(err, quorum.ErrDenied) || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err()) // every other run would fail too
			}
			mutex.Lock()
			defer mutex.Unlock()
			report(names[index], outcome, err)
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// source is an object in one of the backups.
type source struct {
	object.Info
	backup *store.BackupReader
}

// getStreamName returns the stream that a link or a witness may belong to, or else "".
func (s source) getStreamName() string {
	if s.Kind == object.KindLink {
		return quorum.Object{Info: s.Info}.GetLabel()
	} else if storerpc.IsWitness(s.Key) {
		return strings.TrimPrefix(s.Name, storerpc.WitnessPrefix)
	}
	return ""
}

func (b Backups) isRemoved(info object.Info) bool {
	return slices.ContainsFunc(b, func(backup *store.BackupReader) bool { return backup.IsRemoved(info) })
}

// isUnfinishedLink reports whether the upload of a link's blobs was still going on, so that no segment refers to it.
// OpenBackups has checked that no file is missing.
func (b Backups) isUnfinishedLink(link source) (isUnfinished bool) {
	_ = link.backup.ReadEntries(link.Key, func(entry object.Entry, _ object.Position) error { // its import reports errors
		hashes, _ := object.DecodeHashes(entry.Data)
		isUnfinished = slices.ContainsFunc(hashes, func(hash object.Hash) bool {
			hasBlob := func(backup *store.BackupReader) bool { return backup.HasObject(object.GetBlobKey(hash)) }
			return !slices.ContainsFunc(b, hasBlob)
		})
		return nil
	})
	return isUnfinished
}

// objectName identifies an object in any generation.
type objectName struct {
	kind object.Kind
	name string
}

// listSources returns the longest copy of each object of a run that is not removed. isRemoved says that all its
// streams are.
func (b Backups) listSources(
	ctx context.Context, client *quorum.Client, run string,
) (_ []source, isRemoved bool, _ error) {
	var all []source
	infos := map[object.Key]object.Info{} // SelectRemoved would count each copy as a store
	for _, backup := range b {
		objects, err := backup.ListObjects(run)
		if err != nil {
			return nil, false, err
		}
		for _, info := range objects {
			if all = append(all, source{info, backup}); info.Size > infos[info.Key].Size {
				infos[info.Key] = info
			}
		}
	}
	removed, err := client.SelectRemoved(ctx, slices.Collect(maps.Values(infos)))
	hasTombstone, latest := map[object.Key]bool{}, map[objectName]source{}
	for _, info := range removed {
		hasTombstone[info.Key] = true
	}
	addSource := func(next source) {
		if name := (objectName{next.Kind, next.Name}); next.Kind != object.KindExpiry && next.Size > latest[name].Size {
			latest[name] = next
		}
	}
	for _, next := range all {
		if hasTombstone[next.Key] || b.isRemoved(next.Info) {
			isRemoved = isRemoved || next.Kind == object.KindStream
		} else {
			addSource(next)
		}
	}
	// A link or a witness goes with its stream. The stores may have removed the link of an interrupted restore, and a
	// backup may have been taken between the removal of a stream and that of its witness.
	for _, next := range all {
		stream := object.Info{Key: object.Key{Run: run, Kind: object.KindStream, Name: next.getStreamName()}}
		if _, hasStream := latest[objectName{stream.Kind, stream.Name}]; hasStream && !b.isRemoved(next.Info) {
			addSource(next)
		} else if !hasStream && stream.Name != "" && b.isRemoved(stream) {
			delete(latest, objectName{next.Kind, next.Name})
		}
	}
	all = all[:0]
	for _, next := range latest {
		if next.Kind != object.KindLink || !b.isUnfinishedLink(next) {
			all, isRemoved = append(all, next), isRemoved && next.Kind != object.KindStream
		}
	}
	return all, isRemoved, err
}

// getPhase orders the objects of a run. The stores wait for the stream of a link, a pin or a mark, but remove anything
// else from a run without streams. A seal takes a stream without its link for a loss, and one without its pin expires.
func getPhase(next source, isStream map[string]bool) int {
	switch {
	case next.Kind == object.KindLink && isStream[next.getStreamName()], storerpc.IsPinOrMark(next.Key):
		return 0
	case next.Kind == object.KindStream:
		return 1
	case next.Kind == object.KindRecord: // it may announce a link or a window
		return 3
	default:
		return 2
	}
}

func (b Backups) restoreRun(ctx context.Context, client *quorum.Client, name string) (Outcome, error) {
	sources, isRemoved, err := b.listSources(ctx, client, name)
	if err != nil {
		return OutcomeFailed, err
	} else if isRemoved || len(sources) == 0 {
		return OutcomeRemoved, nil
	}
	run, err := client.GetRun(ctx, name)
	if err == nil && !run.IsVerified {
		err = fmt.Errorf("list run %q: %w", name, quorum.ErrNoQuorum)
	}
	if err == nil {
		err = client.Repair(ctx, run) // an interrupted restore may have left a copy on one store
	}
	if err != nil {
		return OutcomeFailed, err
	}
	stored, isStream := map[objectName]quorum.Object{}, map[string]bool{}
	for _, listed := range run.ListObjects() {
		if name := (objectName{listed.Kind, listed.Name}); listed.Size > stored[name].Size {
			stored[name] = listed
		}
	}
	for _, next := range sources {
		isStream[next.Name] = isStream[next.Name] || next.Kind == object.KindStream
	}
	var phases [4][]source
	outcome := OutcomePresent
	for _, next := range sources {
		// A link is saved again, since it may lack blobs.
		isMissing := stored[objectName{next.Kind, next.Name}].Size < next.Size
		if phase := getPhase(next, isStream); isMissing || next.Kind == object.KindLink {
			phases[phase] = append(phases[phase], next)
		}
		if isMissing {
			outcome = OutcomeRestored
		}
	}
	var firstErr error
	for _, phase := range phases {
		errs := make([]error, len(phase))
		err := parallel.RunWithLimit(ctx, len(phase), objectConcurrency, func(ctx context.Context, index int) error {
			next := phase[index]
			groupName := next.backup.Manifest.GroupName
			if listed, isStored := stored[objectName{next.Kind, next.Name}]; isStored {
				groupName = listed.GetGroupName()
			}
			errs[index] = client.ImportObject(ctx, groupName, next.Key, b.newEntrySource(next.backup))
			if errors.Is(errs[index], quorum.ErrNoQuorum) || errors.Is(errs[index], quorum.ErrDenied) {
				return errs[index]
			}
			return nil // one object that is damaged must not cost the others
		})
		if firstErr = cmp.Or(firstErr, cmp.Or(errs...)); err != nil {
			return OutcomeFailed, err
		}
	}
	if firstErr != nil {
		return OutcomeFailed, firstErr
	}
	return outcome, nil
}

// newEntrySource reads from preferred, or from another backup if that lacks the object.
func (b Backups) newEntrySource(preferred *store.BackupReader) quorum.EntrySource {
	return func(key object.Key, visit func(object.Entry, object.Position) error) error {
		for _, backup := range append(Backups{preferred}, b...) {
			if backup.HasObject(key) {
				return backup.ReadEntries(key, visit)
			}
		}
		return fmt.Errorf("no backup has %s", key)
	}
}
