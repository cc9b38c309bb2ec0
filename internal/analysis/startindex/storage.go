package startindex

// The tree has the keys of an activity.Index, and these:
//
//	r RUN                     its runState
//	d TIME RUN                it may have expired by then, which the stores' changes need not report
//	t TIME STAGE START_ID     that causal set is to be saved
//	e TIME STAGE START_ID     the same, for one that needs the events of a run

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"reprise/internal/recording/activity"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	runPrefix, duePrefix, taskPrefix, decodingTaskPrefix = "r", "d", "t", "e"

	treeDirectory = "starts"
	// formatVersion changes with the keys, the encodings, or the rules of package summarize.
	formatVersion  = 11
	commitInterval = 30 * time.Second
	// An index with less than minSavedSize of changes stays in memory, since building it again takes no time.
	minSavedSize, maxChangeSize = 1 << 20, 16 << 20
	encodedTimeSize             = 8
)

// treeState is committed with the tree.
type treeState struct {
	Version int
	Cursors quorum.ChangeCursors
	// NeedsScan says that changes have been missed. IsScanning says that the scan which makes up for that has begun.
	NeedsScan, IsScanning bool
	ScanCursor            []byte
	// QueuedRuns have changed before Cursors or ScanCursor, and are not indexed yet.
	QueuedRuns [][]byte
}

func newTreeOptions(source disk.Disk) lsm.Options {
	return lsm.Options{Disk: source, Directory: treeDirectory, FilteredPrefixes: runPrefix}
}

func newEmptyTree(source disk.Disk) (*lsm.Tree, treeState) {
	return lsm.New(newTreeOptions(source)), treeState{Version: formatVersion, Cursors: quorum.ChangeCursors{},
		NeedsScan: true}
}

// openTree starts anew if the tree on the disk is unusable.
func (x *Indexer) openTree() {
	if x.Disk != nil {
		tree, encoded, err := lsm.Open(newTreeOptions(x.Disk))
		if err == nil && json.Unmarshal(encoded, &x.state) == nil && x.state.Version == formatVersion &&
			x.state.Cursors != nil {
			x.tree.Store(tree)
			x.savedState = encoded
			for _, name := range x.state.QueuedRuns {
				x.queue.addRun(string(name), time.Time{}, time.Time{})
			}
			x.state.QueuedRuns = nil
			return
		}
	}
	x.resetTree()
}

// resetTree needs the mutex.
func (x *Indexer) resetTree() {
	tree, state := newEmptyTree(x.Disk)
	x.tree.Store(tree)
	x.state, x.savedState, x.readTime = state, nil, time.Time{}
	x.damage.Store(nil)
}

// noteDamage takes an error of reading the tree, which the next pass then builds again.
func (x *Indexer) noteDamage(err error) {
	if err != nil {
		x.damage.Store(&err)
	}
}

func (x *Indexer) getIndex() activity.Index { return activity.Index{Tree: x.tree.Load()} }

func (x *Indexer) commitIfDue(isStopping bool) error {
	tree := x.tree.Load()
	changeSize := tree.GetChangeSize()
	isDue := changeSize > maxChangeSize || isStopping || time.Since(x.commitTime) > commitInterval
	if x.Disk == nil || !isDue || x.savedState == nil && changeSize < minSavedSize || x.damage.Load() != nil {
		return nil
	}
	x.mutex.Lock()
	state := x.state
	state.QueuedRuns, changeSize = x.queue.listNames(), tree.GetChangeSize()
	encoded, err := json.Marshal(state)
	tree.Freeze()
	x.mutex.Unlock()
	if x.commitTime = time.Now(); changeSize == 0 && bytes.Equal(encoded, x.savedState) {
		return nil
	}
	if err == nil && x.savedState == nil {
		err = disk.EmptyDirectory(x.Disk, treeDirectory)
	}
	if err == nil {
		x.savedState, err = []byte{}, tree.Commit(encoded)
	}
	if err != nil {
		return fmt.Errorf("save the index of the starts: %w", err)
	}
	x.savedState = encoded
	return nil
}

func (x *Indexer) mergeTables(ctx context.Context) error {
	for tree, isMerged := x.tree.Load(), x.Disk != nil; isMerged; {
		var err error
		isMerged, err = tree.Compact(func(int) error {
			if x.tree.Load() != tree {
				return errors.New("the tree has been replaced")
			}
			return ctx.Err()
		})
		if errors.Is(err, lsm.ErrDamaged) && x.tree.Load() == tree {
			x.noteDamage(err)
		}
	}
	return nil
}

func encodeTime(moment time.Time) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(activity.NewTime(moment))))
}

// scanDueKeys visits the keys with prefix whose time is not after now, until visit returns false. rest follows the
// time.
func (x *Indexer) scanDueKeys(
	prefix string, now time.Time, visit func(key string, dueTime time.Time, rest string) bool,
) {
	x.noteDamage(x.tree.Load().Scan(prefix, lsm.GetPrefixEnd(prefix+encodeTime(now)), func(key, _ string) bool {
		key = strings.Clone(key)
		dueTime := activity.Time(binary.BigEndian.Uint64([]byte(key[len(prefix):])))
		return visit(key, dueTime.GetWallTime(), key[len(prefix)+encodedTimeSize:])
	}))
}

// runState is what the index has of a run.
type runState struct {
	Groups []Group
	// LookTime is when its streams were last read, and Duration how long that took.
	LookTime time.Time
	Duration time.Duration
	// IsLarge is that of the Report of that reading.
	IsLarge   bool
	MarkCount int
	// LastMarkedID is the latest start that the run had at its last mark, or empty.
	LastMarkedID activity.StartID
}

func (s *runState) encode() string {
	var encoder object.Encoder
	encoder.PutUint(uint64(s.MarkCount))
	encoder.PutBool(s.IsLarge)
	encoder.PutUint(uint64(activity.NewTime(s.LookTime)))
	encoder.PutUint(uint64(s.Duration))
	encoder.PutString(string(s.LastMarkedID))
	for _, group := range s.Groups {
		encoder.PutBool(group.IsOpen)
		for _, tags := range [][]uint64{group.Tags, group.ScriptTags} {
			encoder.PutUint(uint64(len(tags)))
			for _, tag := range tags {
				encoder.PutUint(tag)
			}
		}
		encoder.PutUint(uint64(len(group.StartIDs)))
		for _, id := range group.StartIDs {
			encoder.PutString(string(id))
		}
	}
	return string(encoder.Buffer)
}

func decodeRunState(value string) (*runState, error) {
	decoder := object.Decoder{Buffer: []byte(value)}
	state := &runState{MarkCount: int(decoder.GetUint()), IsLarge: decoder.GetBool()}
	state.LookTime, state.Duration = activity.Time(decoder.GetUint()).GetWallTime(), time.Duration(decoder.GetUint())
	state.LastMarkedID = activity.StartID(decoder.GetString())
	for len(decoder.Buffer) > 0 && decoder.Err == nil {
		group := Group{IsOpen: decoder.GetBool()}
		for _, tags := range []*[]uint64{&group.Tags, &group.ScriptTags} {
			for count := decoder.GetUint(); count > 0 && decoder.Err == nil; count-- {
				*tags = append(*tags, decoder.GetUint())
			}
		}
		for count := decoder.GetUint(); count > 0 && decoder.Err == nil; count-- {
			group.StartIDs = append(group.StartIDs, activity.StartID(decoder.GetString()))
		}
		state.Groups = append(state.Groups, group)
	}
	return state, decoder.Err
}

// loadRunState returns the zero state for an unknown run.
func (x *Indexer) loadRunState(name string) *runState {
	value, err := x.tree.Load().Get(runPrefix + name)
	if x.noteDamage(err); value == "" {
		return &runState{}
	}
	state, err := decodeRunState(value)
	x.noteDamage(err)
	return state
}

func (x *Indexer) loadSummary(id activity.StartID) *activity.Summary {
	summary, err := x.getIndex().FindSummary(id)
	if x.noteDamage(err); err != nil {
		return nil
	}
	return summary
}

func listStartIDs(groups []Group) (ids []activity.StartID) {
	for _, group := range groups {
		ids = append(ids, group.StartIDs...)
	}
	return ids
}
