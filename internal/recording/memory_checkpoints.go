package recording

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// memoryPrefix starts the name of the derived object that holds a checkpoint of a script's processes:
// memory1/SCRIPT/VERSION/STREAM-TIME-SIZE-SHA256. It belongs to the run, so it serves each later recording of a script that is still running.
const memoryPrefix = "memory1/"

// storedCheckpoint is a parsed name.
type storedCheckpoint struct {
	object     quorum.Object
	time, size int64
	hash       []byte
}

func getMemoryPrefix(script *event.Script, version string) string {
	return fmt.Sprintf("%s%s/%s/", memoryPrefix, script.ID, version)
}

func (r *Recording) listStoredCheckpoints(script *event.Script, version string) (stored []storedCheckpoint) {
	for _, run := range r.runs {
		for _, derived := range run.Derived {
			if suffix, isMatch := strings.CutPrefix(derived.Name, getMemoryPrefix(script, version)); isMatch {
				parsed := storedCheckpoint{object: derived}
				_, suffix, _ = strings.Cut(suffix, "-")
				if _, err := fmt.Sscanf(suffix, "%d-%d-%x", &parsed.time, &parsed.size, &parsed.hash); err == nil && uint64(parsed.size) <= derived.Size {
					stored = append(stored, parsed)
				}
			}
		}
	}
	return stored
}

// ListCheckpoints returns the times of the checkpoints that the run had when it was opened, in ascending order. An export file has none.
func (r *Recording) ListCheckpoints(script *event.Script, version string) (times []int64) {
	for _, stored := range r.listStoredCheckpoints(script, version) {
		times = append(times, stored.time)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// ReadCheckpoint returns the content of a checkpoint of ListCheckpoints.
func (r *Recording) ReadCheckpoint(ctx context.Context, script *event.Script, version string, time int64) ([]byte, error) {
	err := ErrNotFound
	for _, stored := range r.listStoredCheckpoints(script, version) {
		if stored.time != time {
			continue
		}
		content := make([]byte, stored.size)
		if _, err = r.catalog.client.ReadDerived(ctx, stored.object.Run, stored.object.Name, content, 0); err != nil {
			continue
		}
		if hash := sha256.Sum256(content); slices.Equal(hash[:], stored.hash) {
			return content, nil
		}
		err = errors.New("its content does not match its hash")
	}
	return nil, fmt.Errorf("read %s%d: %w", getMemoryPrefix(script, version), time, err)
}

// SaveCheckpoint adds a checkpoint to the script's run.
func (r *Recording) SaveCheckpoint(ctx context.Context, script *event.Script, version string, time int64, content []byte) error {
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
	name := fmt.Sprintf("%s%s-%d-%d-%x", getMemoryPrefix(script, version), getStreamTag(r.manifest.Streams[index].Name), time, len(content), sha256.Sum256(content))
	return r.catalog.client.PutDerived(ctx, run.Name, name, quorum.NewBytesContent(content))
}
