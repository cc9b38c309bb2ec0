package recording

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// A checkpoint of a script's processes is the derived object memory1/SCRIPT/VERSION/STREAM-TIME-SIZE-SHA256-BASE-WORK-PERIODIC.
// It belongs to the run, so it serves each later recording of a script that is still running.
const memoryPrefix, memoryNameFormat = "memory1/", "%d-%d-%x-%x-%d-%t"

var _ checkpoint.Store = (*Recording)(nil)

// storedCheckpoint is a parsed name.
type storedCheckpoint struct {
	checkpoint.Entry
	object quorum.Object
	hash   event.Hash
}

// checkpointTable has the checkpoints of some runs by getMemoryPrefix, in ascending order of time.
type checkpointTable map[string][]storedCheckpoint

func getMemoryPrefix(script *event.Script, version string) string {
	return fmt.Sprintf("%s%s/%s/", memoryPrefix, script.ID, version)
}

func newCheckpointTable(runs ...*quorum.Run) checkpointTable {
	table := checkpointTable{}
	for _, run := range runs {
		for _, derived := range run.Derived {
			table.addObject(derived)
		}
	}
	return table
}

// addObject ignores any object but a complete checkpoint with a name of this release.
func (t checkpointTable) addObject(derived quorum.Object) {
	if !strings.HasPrefix(derived.Name, memoryPrefix) {
		return
	}
	prefix, name := path.Split(derived.Name)
	_, name, _ = strings.Cut(name, "-")
	added := storedCheckpoint{object: derived}
	var hash []byte
	_, err := fmt.Sscanf(name, memoryNameFormat, &added.Time, &added.Size, &hash, &added.BaseID, &added.Work, &added.IsPeriodic)
	if err != nil || uint64(added.Size) > derived.Size || len(hash) != len(added.hash) {
		return
	}
	added.hash, added.ID = event.Hash(hash), binary.BigEndian.Uint64(hash)
	index, _ := slices.BinarySearchFunc(t[prefix], added, func(first, second storedCheckpoint) int {
		return cmp.Or(cmp.Compare(first.Time, second.Time), cmp.Compare(first.ID, second.ID))
	})
	t[prefix] = slices.Insert(slices.Clip(t[prefix]), index, added)
}

// selectThinnedCheckpoints returns the periodic checkpoints whose distance from the previous one is small for their age, and that no other
// needs as its base. A script thus keeps a logarithmic number. The intervals are aligned, so a later listing selects the same and more.
func selectThinnedCheckpoints(run *quorum.Run) (thinned []quorum.Object) {
	for _, stored := range newCheckpointTable(run) {
		isNeeded := map[uint64]bool{}
		for index, current := range slices.Backward(stored) {
			intervalShift := bits.Len64(uint64(stored[len(stored)-1].Time-current.Time) / 2)
			isRedundant := index > 0 && stored[index-1].Time>>intervalShift == current.Time>>intervalShift
			if isRedundant && current.IsPeriodic && !isNeeded[current.ID] {
				thinned = append(thinned, current.object)
			} else {
				isNeeded[current.BaseID] = true
			}
		}
	}
	return thinned
}

// checkpointListing is the latest checkpointTable of a Recording.
type checkpointListing struct {
	mutex       sync.Mutex
	table       checkpointTable
	refreshTime time.Time
}

// useCheckpoints calls use with the mutex held.
func (r *Recording) useCheckpoints(use func(*checkpointListing)) {
	r.checkpoints.mutex.Lock()
	defer r.checkpoints.mutex.Unlock()
	if r.checkpoints.table == nil {
		r.checkpoints.table = newCheckpointTable(r.runs...)
	}
	use(&r.checkpoints)
}

func (r *Recording) listStoredCheckpoints(script *event.Script, version string) (stored []storedCheckpoint) {
	r.useCheckpoints(func(listing *checkpointListing) { stored = listing.table[getMemoryPrefix(script, version)] })
	return stored
}

// RefreshCheckpoints lists the checkpoints again, unless it did so within maxAge.
func (r *Recording) RefreshCheckpoints(ctx context.Context, maxAge time.Duration) (err error) {
	r.useCheckpoints(func(listing *checkpointListing) {
		if time.Since(listing.refreshTime) < maxAge {
			return
		}
		var runs []*quorum.Run
		if runs, err = r.catalog.getRuns(ctx, getRunNames(r.runs)); err == nil {
			listing.table, listing.refreshTime = newCheckpointTable(runs...), time.Now()
		}
	})
	return err
}

// SumCheckpointSizes returns the size of one copy of all checkpoints.
func (r *Recording) SumCheckpointSizes() (size int64) {
	r.useCheckpoints(func(listing *checkpointListing) {
		for _, stored := range listing.table {
			for index := range stored {
				size += stored[index].Size
			}
		}
	})
	return size
}

// ListCheckpoints implements checkpoint.Store. An export file has none.
func (r *Recording) ListCheckpoints(script *event.Script, version string) (entries []checkpoint.Entry) {
	for _, stored := range r.listStoredCheckpoints(script, version) {
		entries = append(entries, stored.Entry)
	}
	return entries
}

// ReadCheckpoint implements checkpoint.Store.
func (r *Recording) ReadCheckpoint(ctx context.Context, script *event.Script, version string, entry checkpoint.Entry) ([]byte, error) {
	for _, stored := range r.listStoredCheckpoints(script, version) {
		if stored.ID != entry.ID {
			continue
		}
		return r.catalog.fetchContent(ctx, stored.hash, func(ctx context.Context) ([]byte, error) {
			return r.catalog.readWindow(ctx, stored.object.Run, windowRange{Window: stored.object.Name, Size: int(stored.Size)})
		})
	}
	return nil, fmt.Errorf("the checkpoint %s%x has been removed", getMemoryPrefix(script, version), entry.ID)
}

// SaveCheckpoint implements checkpoint.Store.
func (r *Recording) SaveCheckpoint(
	ctx context.Context, script *event.Script, version string, entry checkpoint.Entry, content []byte,
) error {
	stream, err := r.findScriptStream(script)
	if err != nil {
		return err
	}
	var saved quorum.Object
	saved.Run, saved.Size = stream.Run, uint64(len(content))
	saved.Name = getMemoryPrefix(script, version) + getStreamTag(stream.Name) + "-" +
		fmt.Sprintf(memoryNameFormat, entry.Time, len(content), sha256.Sum256(content), entry.BaseID, entry.Work, entry.IsPeriodic)
	if err := r.catalog.client.PutDerived(ctx, saved.Run, saved.Name, quorum.NewBytesContent(content)); err != nil {
		return err
	}
	r.useCheckpoints(func(listing *checkpointListing) { listing.table.addObject(saved) })
	return nil
}

// findScriptStream returns the stream with which the checkpoints of a script expire.
func (r *Recording) findScriptStream(script *event.Script) (*Stream, error) {
	if r.runs == nil {
		return nil, errors.New("an export file or import cannot hold checkpoints; only a run in the stores can")
	}
	for index := range r.manifest.Processes {
		if process := &r.manifest.Processes[index]; r.manifest.Scripts[process.Script].ID == script.ID && len(process.Spans) > 0 {
			return &r.manifest.Streams[process.Spans[0].Stream], nil
		}
	}
	return nil, fmt.Errorf("the recording has no event of script %q", script.Name)
}
