package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim"
	"reprise/internal/model/event"
	"reprise/internal/model/processor"
)

// GetCheckpointVersion returns the version under which a checkpoint.Store has the checkpoints that this program can
// restore. They contain the variables and addresses of the replay shim. Release 0.4.0 has no suffix.
func GetCheckpointVersion() string { return shim.ReplayImage.GetVersion() + ".3" }

// savedCheckpoint is a checkpoint from an earlier replay.
type savedCheckpoint struct {
	*checkpoint.Script
	// base is what a later delta can refer to, which is Script itself unless that is a delta.
	base   *checkpoint.Script
	baseID uint64
}

// readSavedCheckpoint reads entry, and its base among entries.
func readSavedCheckpoint(
	ctx context.Context, store checkpoint.Store, script *event.Script, entries []checkpoint.Entry, entry checkpoint.Entry,
) (*savedCheckpoint, error) {
	saved := &savedCheckpoint{baseID: entry.BaseID}
	var reads errgroup.Group
	if entry.BaseID != 0 {
		index := slices.IndexFunc(entries, func(other checkpoint.Entry) bool { return other.ID == entry.BaseID })
		if index < 0 {
			return nil, fmt.Errorf("its base %x is missing", entry.BaseID)
		}
		reads.Go(func() (err error) {
			saved.base, err = decodeCheckpoint(store.ReadCheckpoint(ctx, script, GetCheckpointVersion(), entries[index]))
			return err
		})
	}
	var err error
	saved.Script, err = decodeCheckpoint(store.ReadCheckpoint(ctx, script, GetCheckpointVersion(), entry))
	if err = errors.Join(err, reads.Wait()); err != nil {
		return nil, err
	}
	if saved.base == nil {
		saved.base, saved.baseID = saved.Script, entry.ID
	} else {
		saved.SetBase(saved.base)
	}
	return saved, checkSavingProcessor(saved.Script, script)
}

func decodeCheckpoint(encoded []byte, err error) (*checkpoint.Script, error) {
	if err != nil {
		return nil, err
	}
	return checkpoint.Decode(encoded)
}

var errMissingFeatures = errors.New("its programs may use features that this processor lacks")

// checkSavingProcessor fails if the programs of a checkpoint saw a recorded feature that a replay on this machine would withhold.
func checkSavingProcessor(saved *checkpoint.Script, script *event.Script) error {
	saver, saverErr := processor.Decode(saved.Processor)
	recorded, err := processor.Decode(script.Processor)
	if err != nil || saverErr != nil || len(saver) == 0 || len(recorded) == 0 {
		return errors.Join(err, saverErr)
	}
	withheld := processor.NewEmulation(recorded, saver).MissingFeatures
	for _, feature := range processor.NewEmulation(recorded, processor.GetHost()).MissingFeatures {
		if !slices.Contains(withheld, feature) {
			return fmt.Errorf("%w, such as %v", errMissingFeatures, feature)
		}
	}
	return nil
}

// ListVerifiers returns who compared the calls before the checkpoint of the script whose first process is root.
// followsGap says that a gap among those calls was skipped.
func (o *Origin) ListVerifiers(processes []event.Process, root int) (names []string, followsGap bool) {
	if saved := o.saved[root]; saved != nil {
		names, followsGap = strings.FieldsFunc(saved.Verifiers, func(letter rune) bool { return letter == '\n' }), saved.FollowsGap
	}
	for index, process := range o.checkpoints {
		followsGap = followsGap || process.RecordShim != nil && processes[index].Key.Script == processes[root].Key.Script
	}
	return names, followsGap
}
