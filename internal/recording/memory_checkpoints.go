package recording

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// A checkpoint of a script's processes is the derived object memory1/SCRIPT/VERSION/STREAM-TIME-SIZE-SHA256-BASE-WORK.
// A suffix may follow, which puts it in the group of the stream.
// VERSION is that of a build. With a suffix "-KIND" the object is a note of that build, and no checkpoint.
// It belongs to the run, so it serves each later recording of a script that is still running.
const memoryPrefix, memoryNameFormat = "memory1/", "%d-%d-%x-%x-%d"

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
			if parsed, isValid := parseCheckpointName(derived); isValid {
				prefix, _ := path.Split(derived.Name)
				table[prefix] = append(table[prefix], parsed)
			}
		}
	}
	for _, stored := range table {
		slices.SortFunc(stored, func(first, second storedCheckpoint) int {
			return cmp.Or(cmp.Compare(first.Time, second.Time), cmp.Compare(first.ID, second.ID))
		})
	}
	return table
}

// parseCheckpointName accepts only a complete checkpoint whose name has memoryNameFormat.
func parseCheckpointName(derived quorum.Object) (parsed storedCheckpoint, isValid bool) {
	if !strings.HasPrefix(derived.Name, memoryPrefix) {
		return parsed, false
	}
	_, fields, _ := strings.Cut(path.Base(derived.Name), "-")
	var hash []byte
	_, err := fmt.Sscanf(fields, memoryNameFormat, &parsed.Time, &parsed.Size, &hash, &parsed.BaseID, &parsed.Work)
	if err != nil || uint64(parsed.Size) > derived.Size || len(hash) != len(parsed.hash) {
		return parsed, false
	}
	parsed.object, parsed.hash, parsed.ID = derived, event.Hash(hash), binary.BigEndian.Uint64(hash)
	return parsed, true
}

// checkpointListing is the latest checkpointTable of a Recording. The table is replaced, and never modified.
type checkpointListing struct {
	sync.Mutex
	table checkpointTable
	// savedScripts has the IDs of the scripts that had a checkpoint of any build at the first listing.
	savedScripts map[string]bool
	refreshTime  time.Time
}

func (r *Recording) getCheckpointTable() checkpointTable {
	r.checkpoints.Lock()
	defer r.checkpoints.Unlock()
	if r.checkpoints.table == nil {
		r.checkpoints.table = newCheckpointTable(r.runs...)
	}
	return r.checkpoints.table
}

// RefreshCheckpoints lists the checkpoints again, unless it did so within maxAge, and reports whether it has.
func (r *Recording) RefreshCheckpoints(ctx context.Context, maxAge time.Duration) (isRefreshed bool, _ error) {
	r.checkpoints.Lock()
	defer r.checkpoints.Unlock()
	if time.Since(r.checkpoints.refreshTime) < maxAge {
		return false, nil
	}
	runs, err := r.catalog.getRuns(ctx, getRunNames(r.runs))
	if err == nil {
		r.checkpoints.table, r.checkpoints.refreshTime = newCheckpointTable(runs...), time.Now()
	}
	return err == nil, err
}

// ListCheckpoints returns the checkpoints that the run had when it was opened or last refreshed. An export file has none.
func (r *Recording) ListCheckpoints(script *event.Script, version string) (entries []checkpoint.Entry) {
	for _, stored := range r.getCheckpointTable()[getMemoryPrefix(script, version)] {
		entries = append(entries, stored.Entry)
	}
	if len(entries) == 0 && !isNoteVersion(version) && r.hasAnyCheckpoint(script) {
		r.catalog.notify("another build of reprise has saved checkpoints that this one cannot restore, so replays take " +
			"longer; use the build of the workers, which 'reprise doctor' names")
	}
	return entries
}

func isNoteVersion(version string) bool { return strings.Contains(version, "-") }

func (r *Recording) hasAnyCheckpoint(script *event.Script) bool {
	table := r.getCheckpointTable()
	r.checkpoints.Lock()
	defer r.checkpoints.Unlock()
	if r.checkpoints.savedScripts == nil {
		r.checkpoints.savedScripts = map[string]bool{}
		for prefix := range table {
			if id, version, _ := strings.Cut(strings.TrimPrefix(prefix, memoryPrefix), "/"); !isNoteVersion(version) {
				r.checkpoints.savedScripts[id] = true
			}
		}
	}
	return r.checkpoints.savedScripts[script.ID.String()]
}

// SumCheckpointSizes returns the size of one copy of the listed checkpoints of all scripts.
func (r *Recording) SumCheckpointSizes() (size int64) {
	for _, stored := range r.getCheckpointTable() {
		for index := range stored {
			size += stored[index].Size
		}
	}
	return size
}

// ReadCheckpoint returns the content of a result of ListCheckpoints.
func (r *Recording) ReadCheckpoint(ctx context.Context, script *event.Script, version string, entry checkpoint.Entry) ([]byte, error) {
	for _, stored := range r.getCheckpointTable()[getMemoryPrefix(script, version)] {
		if stored.ID == entry.ID {
			return r.catalog.readCheckpoint(ctx, &stored)
		}
	}
	return nil, fmt.Errorf("read %s%x: %w", getMemoryPrefix(script, version), entry.ID, ErrNotFound)
}

func (c *Catalog) readCheckpoint(ctx context.Context, stored *storedCheckpoint) ([]byte, error) {
	content := make([]byte, stored.Size)
	_, err := c.client.ReadDerived(ctx, stored.object.Run, stored.object.Name, content, 0)
	if err == nil && sha256.Sum256(content) != stored.hash {
		err = errors.New("its content does not match its hash")
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", stored.object.Name, err)
	}
	return content, nil
}

// SaveCheckpoint adds a checkpoint to the script's run.
func (r *Recording) SaveCheckpoint(ctx context.Context, script *event.Script, version string, entry checkpoint.Entry, content []byte) error {
	if r.runs == nil {
		return errors.New("an export file or import cannot hold checkpoints; only a run in the stores can")
	}
	run := r.runs[max(0, slices.IndexFunc(r.runs, func(run *quorum.Run) bool { return run.Name == script.Run }))]
	index := slices.IndexFunc(r.manifest.Streams, func(stream Stream) bool { return stream.Run == run.Name })
	for _, process := range r.manifest.Processes { // another start's stream may expire earlier
		if r.manifest.Scripts[process.Script].ID == script.ID && len(process.Spans) > 0 {
			index = process.Spans[0].Stream
			break
		}
	}
	if index < 0 {
		return fmt.Errorf("the recording has no stream of run %q", run.Name)
	}
	name := getMemoryPrefix(script, version) + getStreamTag(r.manifest.Streams[index].Name) + "-" +
		fmt.Sprintf(memoryNameFormat, entry.Time, len(content), sha256.Sum256(content), entry.BaseID, entry.Work)
	if err := r.catalog.client.CheckRoomForDerived(ctx); err != nil {
		return err
	}
	name = r.catalog.client.NameBesideStream(run, r.manifest.Streams[index].Name, name)
	return r.catalog.client.PutDerived(ctx, run.Name, name, quorum.NewBytesContent(content))
}
