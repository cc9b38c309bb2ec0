package store

// A backup is a data directory that follows the changes of a running store, as a peer does. The store therefore suspends
// nothing for it. A listing of the changes ends with the store's state at one moment, and the backup has
// that state once it has copied a listing of which no object was removed before it could be read.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// maxListedCount bounds the memory of a backup.
	maxListedCount = 1 << 18
	// maxOutdatedCount is the number of complete listings that removals may outdate before a backup fails.
	maxOutdatedCount = 100
)

// backupSource is one incarnation of a store, and the changes that the backup has listed of it.
type backupSource struct {
	name        string
	connection  storerpc.Connection
	status      storerpc.Status // before its first listing
	cursor      changeCursor
	answerCount atomic.Uint64
}

// callStore repeats a request that has timed out while the store answered others, behind which it may have waited.
func (s *backupSource) callStore(ctx context.Context, request *storerpc.Request) (*storerpc.Response, error) {
	for {
		previousCount := s.answerCount.Load()
		response, err := s.callStoreOnce(ctx, request)
		if err == nil {
			s.answerCount.Add(1)
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || s.answerCount.Load() == previousCount {
			return response, err
		}
	}
}

func (s *backupSource) callStoreOnce(ctx context.Context, request *storerpc.Request) (*storerpc.Response, error) {
	ctx, cancel := storerpc.WithTimeout(ctx, s.connection, peerTimeout)
	defer cancel()
	response, err := storerpc.Call(ctx, s.connection, request)
	if response != nil && response.View.Own != 0 && s.cursor.Incarnation != 0 && response.View.Own != s.cursor.Incarnation {
		err = errors.New("it restarted during the backup")
	}
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", s.name, err)
	}
	return response, nil
}

func (s *backupSource) fetchStatus(ctx context.Context) (status storerpc.Status, err error) {
	response, err := s.callStore(ctx, &storerpc.Request{Method: storerpc.MethodGetStatus, Limit: storerpc.IncludeLineage})
	if err == nil {
		err = json.Unmarshal(response.Payload, &status)
	}
	switch {
	case err != nil:
	case status.Lineage == nil:
		err = fmt.Errorf("store %s allows no backup: that needs an admin certificate, and release 0.3.0 on the store", s.name)
	case !status.IsCaughtUp:
		err = fmt.Errorf("store %s has not caught up, and may lack saved data", s.name)
	}
	return status, err
}

type backupWriter struct {
	replica *repository
	// sources has the store that is copied, and possibly one of its peers.
	sources []*backupSource
	// stores are all that have caught up.
	stores   []*backupSource
	verifier storerpc.Signer
}

// BackupOptions configures WriteBackup.
type BackupOptions struct {
	// Directory must be empty or absent.
	Directory string
	Group     storerpc.Group
	// FleetGroups are all groups of the fleet.
	FleetGroups []storerpc.Group
	// StoreName selects the store to copy. The default is the first of Group that has caught up.
	StoreName string
	Dialer    storerpc.Dialer
	// Verifier checks the signatures of the tombstones that the copied store lacks.
	Verifier storerpc.Signer
}

// WriteBackup copies a running store to a data directory with which any store of its group can start. It writes the manifest last.
func WriteBackup(ctx context.Context, options BackupOptions) (BackupManifest, error) {
	manifest := BackupManifest{Version: 1, GroupName: options.Group.Name, StartTime: time.Now()}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 { // disk.Lock reports any other problem
		return manifest, fmt.Errorf("directory %s is not empty", options.Directory)
	}
	for _, group := range options.FleetGroups {
		manifest.FleetGroupNames = append(manifest.FleetGroupNames, group.Name)
	}
	var candidates []*backupSource
	for _, endpoint := range options.Group.Stores {
		source := &backupSource{name: endpoint.Name, connection: options.Dialer(endpoint)}
		defer source.connection.Close()
		candidates = append(candidates, source)
	}
	sources, err := selectBackupSources(ctx, candidates, options.StoreName)
	if err != nil {
		return manifest, err
	}
	manifest.StoreName, manifest.IsVerified = sources[0].name, len(sources) > 1
	directory, err := disk.Lock(options.Directory)
	if err != nil {
		return manifest, err
	}
	defer directory.Unlock()
	if err := markBackup(options.Directory, backupMarkerName); err != nil {
		return manifest, err
	}
	replica, err := openReplica(directory, slog.New(slog.DiscardHandler))
	if err == nil {
		err = (&backupWriter{replica, sources[:min(len(sources), 2)], sources, options.Verifier}).copyStore(ctx)
	}
	replica.tasks.closeAndWait()
	if err != nil {
		return manifest, err
	}
	manifest.ObjectCount, manifest.StoredBytes = replica.objectCount, replica.storedBytes
	return manifest, writeBackupManifest(options.Directory, manifest)
}

// selectBackupSources returns the stores that have caught up, starting with the one named storeName unless that is "".
func selectBackupSources(ctx context.Context, candidates []*backupSource, storeName string) (sources []*backupSource, err error) {
	for _, source := range candidates {
		status, statusErr := source.fetchStatus(ctx)
		source.status, source.cursor.Incarnation = status, status.Incarnation
		switch {
		case statusErr != nil && source.name == storeName:
			return nil, statusErr
		case statusErr != nil:
			err = errors.Join(err, statusErr)
		case source.name == storeName:
			sources = slices.Insert(sources, 0, source)
		default:
			sources = append(sources, source)
		}
	}
	if len(sources) == 0 {
		return nil, err
	}
	return sources, nil
}

func (w *backupWriter) copyStore(ctx context.Context) error {
	replica, primary := w.replica, w.sources[0]
	if err := replica.writeEpochFile(primary.status.Epoch, nil); err != nil { // first, so that an unfinished backup becomes stale too
		return err
	}
	// The store may lag behind its peers, but it and either of them have all that is saved.
	for _, source := range append(slices.Clone(w.sources), primary) {
		if err := w.followChanges(ctx, source); err != nil {
			return err
		}
	}
	var blobs []object.Info
	for _, hash := range replica.listMissingBlobs() { // a link precedes the upload of its blobs
		blobs = append(blobs, object.Info{Key: object.GetBlobKey(hash)})
	}
	for _, source := range w.sources {
		if _, err := w.copyObjects(ctx, source, blobs); err != nil {
			return err
		}
	}
	endStatus, err := primary.fetchStatus(ctx)
	if err = cmp.Or(err, replica.flushReplica()); err != nil {
		return err
	}
	// The backup has all that the store had at the start, and a part of what it has had since.
	lineage := lineageFile{Entries: primary.status.Lineage.Entries, PartialEntries: endStatus.Lineage.Entries}
	lineage.EpochNames, err = replica.disk.ListDirectory(epochDirectory)
	_, creationErr := replica.disk.ListDirectory(lineageDirectory)
	histories := primary.status.Histories
	err = cmp.Or(err, replica.writeContactsFile(contactsFile{Contacts: endStatus.Contacts}))
	return cmp.Or(err, creationErr, replica.writeHistoryFiles(histories, len(histories) > 0), replica.writeLineageFile(lineage, 1))
}

// followChanges returns once the backup has all that source had at one moment after the call.
func (w *backupWriter) followChanges(ctx context.Context, source *backupSource) error {
	for outdatedCount := 0; outdatedCount < maxOutdatedCount; {
		changed, isComplete, err := source.listChanges(ctx)
		if err != nil {
			return err
		}
		var tombstones, others []object.Info
		for _, info := range changed {
			if info.Kind != object.KindTombstone {
				others = append(others, info)
			} else {
				tombstones = append(tombstones, info)
			}
		}
		// A tombstone may delete the copied part of a stream that has outgrown it.
		wasMerged, err := w.copyObjects(ctx, source, tombstones)
		if err != nil {
			return err
		}
		isOutdated, err := w.copyObjects(ctx, source, others)
		if err != nil || isComplete && !isOutdated && !wasMerged {
			return err
		}
		if isComplete {
			outdatedCount++
		}
	}
	return fmt.Errorf("store %s removed listed objects during each of %d attempts", source.name, maxOutdatedCount)
}

// listChanges returns the objects that have changed since the last call, in key order, and whether those are all.
func (s *backupSource) listChanges(ctx context.Context) (changed []object.Info, isComplete bool, err error) {
	latest := map[object.Key]object.Info{}
	for !isComplete && len(latest) < maxListedCount {
		page, err := s.callStore(ctx, (&storerpc.Request{Method: storerpc.MethodListChanges}).WithChangeCursor(s.cursor))
		if err != nil {
			return nil, false, err
		}
		for _, listed := range page.Objects {
			latest[listed.Key] = listed.Info
		}
		s.cursor.Sequence, isComplete = page.Cursor, !page.HasMore
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b object.Info) int { return a.Compare(b.Key) }), isComplete, nil
}

// copyObjects copies each object up to its listed end, and reports whether source lacks one.
func (w *backupWriter) copyObjects(ctx context.Context, source *backupSource, objects []object.Info) (hasAbsence bool, err error) {
	var isAnyAbsent atomic.Bool
	for batch := range slices.Chunk(objects, batchLength) {
		err = parallel.RunWithLimit(ctx, len(batch), copyConcurrency, func(ctx context.Context, index int) error {
			err := w.copyObject(ctx, source, batch[index])
			if isAbsence(err) || errors.Is(err, storerpc.CodeRemoved) {
				isAnyAbsent.Store(true)
				return nil
			}
			return err
		})
		if err == nil {
			err = w.replica.writeRequestedCheckpoint()
		}
		if err != nil {
			return false, err
		}
	}
	return isAnyAbsent.Load(), nil
}

// copyObject takes the zero Position for a blob whose size is unknown.
func (w *backupWriter) copyObject(ctx context.Context, source *backupSource, target object.Info) error {
	if !w.replica.isLacking(target) {
		return nil
	}
	if target.Size == 0 {
		response, err := source.readEntries(ctx, target.Key, object.Position{}, 0)
		if err != nil {
			return err
		}
		target.Size = response.Size
	}
	_, from := w.replica.findFile(target.Key)
	read := func(from object.Position) ([]byte, error) {
		limit := min(target.Size-from.Size, copyReadSize) // later entries may refer to objects that are not listed
		response, err := source.readEntries(ctx, target.Key, from, limit)
		for _, other := range w.sources {
			if other == source || !errors.Is(err, storerpc.CodeDamaged) {
				continue
			}
			if intact, otherErr := other.readEntries(ctx, target.Key, from, limit); otherErr == nil {
				return intact.Payload, nil
			}
		}
		if err != nil {
			return nil, err
		}
		return response.Payload, nil
	}
	if target.Kind != object.KindTombstone {
		return w.replica.copyEntries(target, from, read)
	}
	entries, err := read(from)
	if err != nil {
		return err
	}
	return w.copyTombstone(ctx, source, target, entries)
}

// copyTombstone takes the removals that the group will keep: those of the copied store and those with valid signatures,
// unless both other stores still have the object.
func (w *backupWriter) copyTombstone(ctx context.Context, source *backupSource, target object.Info, entries []byte) error {
	entry, _, _, _ := object.DecodeEntry(entries) // copyEntries checks it
	tombstone, _ := object.DecodeTombstone(entry.Data)
	if source != w.sources[0] && !storerpc.IsApproved(w.verifier, tombstone) {
		return nil
	}
	for waitTime := time.Duration(0); len(tombstone.Keys) == 0 && len(w.stores) == storerpc.GroupSize; waitTime += antiEntropyInterval {
		confirmed, err := w.confirmRemovals(ctx, source, tombstone.Removals)
		if err != nil {
			return err
		}
		if len(confirmed) == len(tombstone.Removals) {
			break
		}
		switch {
		case source != w.sources[0]:
			return nil
		case len(tombstone.Signatures) == 0:
			return w.replica.saveTombstone(confirmed)
		case waitTime > 3*maxDisputeDelay: // the peers take a signed one at once, or after a pinned run has been copied
			return fmt.Errorf("store %s has made a removal that both peers lack: copy one of those with --store", source.name)
		}
		time.Sleep(antiEntropyInterval)
	}
	return w.replica.copyEntries(target, object.Position{}, func(object.Position) ([]byte, error) { return entries, nil })
}

// confirmRemovals returns those of the encoded removals of source whose object another store has removed or lacks.
func (w *backupWriter) confirmRemovals(ctx context.Context, source *backupSource, encoded []byte) (confirmed []byte, _ error) {
	var found []object.Removal
	for _, other := range w.stores {
		if other == source {
			continue
		}
		response, err := other.callStore(ctx, &storerpc.Request{Method: storerpc.MethodFindRemoved, Limit: storerpc.IncludeAbsent, Payload: [][]byte{encoded}})
		if err != nil {
			return nil, err
		}
		if len(response.Payload) == len(encoded) {
			return encoded, nil
		}
		removals, _ := object.DecodeRemovals(response.Payload) // a malformed answer confirms nothing
		found = append(found, removals...)
	}
	removals := object.NewRemovals(found)
	for removal := range slices.Chunk(encoded, object.RemovalSize) {
		if len(selectUncovered(removals, removal)) == 0 {
			confirmed = append(confirmed, removal...)
		}
	}
	return confirmed, nil
}

func (s *backupSource) readEntries(ctx context.Context, key object.Key, from object.Position, limit uint64) (*storerpc.Response, error) {
	response, err := s.callStore(ctx, &storerpc.Request{Method: storerpc.MethodRead, Key: key, Position: from, Limit: limit})
	if err == nil && response.Generation != key.Generation {
		return nil, storerpc.CodeRemoved.Errorf("%s was removed", key)
	}
	return response, err
}
