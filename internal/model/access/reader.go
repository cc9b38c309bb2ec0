package access

import (
	"errors"
	"io"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// allocationBatchSize is the number of Access values allocated at once.
const allocationBatchSize = 32

// Reader reads one process. Use either ReadEvent or ReadItem, not both.
type Reader struct {
	source  *Source
	process *processState
	events  event.Reader
	table   *descriptor.Table
	// resolveBuffers has the context with which events was opened.
	resolveBuffers func(event.Buffers) (event.Buffers, error)

	batch     []event.Event
	unused    []Access
	pending   []*Access // entered and not exited, by ascending number
	lastEntry *event.Event
	// If isTransient, the next Entry reuses the access that exited last.
	isTransient bool
	reusable    *Access
	// nextIndex is that of the event after batch. While isSeeking, events returns earlier ones.
	nextIndex uint64
	isSeeking bool

	queue   []Item // ReadItem: items that wait for an earlier access to exit
	isAtEnd bool
}

// Item is either an access or a gap.
type Item struct {
	Access *Access
	Gap    *event.Gap
}

// GetTable returns the descriptor table as of the last event read.
func (r *Reader) GetTable() *descriptor.Table { return r.table }

// GetEnteredCount returns the number of the last access that was entered.
func (r *Reader) GetEnteredCount() uint64 { return r.lastEntry.Access }

// GetLastEntry returns the latest Entry, or a zero Event. During Table.OnRelease it is the
// access that closes the descriptor.
func (r *Reader) GetLastEntry() *event.Event { return r.lastEntry }

// ListPending returns the accesses that have been entered and have not exited.
func (r *Reader) ListPending() []*Access { return r.pending }

// Close releases the underlying event reader.
func (r *Reader) Close() error { return r.events.Close() }

// ReadEvent returns the next event, after applying it to the descriptor table, or io.EOF.
// For an Entry or Exit it also returns the access, unless the Entry lies in a gap.
func (r *Reader) ReadEvent() (*event.Event, *Access, error) {
	for len(r.batch) == 0 {
		if r.isTransient {
			r.cloneRetainedEntries()
		}
		var err error
		if r.batch, err = r.events.ReadBatch(); err != nil {
			return nil, nil, err
		}
		for r.isSeeking && len(r.batch) > 0 && r.batch[0].GetNextIndex() <= r.nextIndex {
			r.batch = r.batch[1:]
		}
		if len(r.batch) > 0 {
			r.nextIndex, r.isSeeking = r.batch[len(r.batch)-1].GetNextIndex(), false
		}
	}
	current := &r.batch[0]
	r.batch = r.batch[1:]
	if startsWithPayloadReference(current) {
		var err error
		if current, err = r.resolvePayloads(current); err != nil {
			return nil, nil, err
		}
	}
	switch current.Kind {
	case event.KindEntry:
		return current, r.applyEntry(current), nil
	case event.KindExit:
		return current, r.applyExit(current), nil
	case event.KindInput:
		r.table.ApplyInput(current)
	default:
	}
	return current, nil, nil
}

// cloneRetainedEntries copies the events that outlive their batch.
func (r *Reader) cloneRetainedEntries() {
	for _, entered := range r.pending {
		if !entered.isEntryOwned {
			entered.Entry, entered.isEntryOwned = new(entered.Entry.Clone()), true
		}
	}
	r.lastEntry = new(r.lastEntry.Clone())
}

func (r *Reader) allocateAccess() *Access {
	if allocated := r.reusable; allocated != nil {
		r.reusable = nil
		return allocated
	}
	if len(r.unused) == 0 {
		r.unused = make([]Access, allocationBatchSize)
	}
	allocated := &r.unused[0]
	r.unused = r.unused[1:]
	return allocated
}

func (r *Reader) applyEntry(entry *event.Event) *Access {
	entered := r.allocateAccess()
	*entered = Access{Entry: entry, process: r.process}
	r.table.SelectThread(entry.Thread)
	if hasDescriptorArgument(entry.Call) {
		entered.Description = r.table.Get(int(entry.Arguments[0]))
	}
	if entry.Call.IsKernelTransfer() {
		entered.transferOutput = r.table.Get(entry.GetTargetDescriptor()).GetOutput()
	}
	r.lastEntry = entry
	r.table.ApplyEntry(entry)
	r.pending = append(r.pending, entered)
	if children := r.source.children[r.process.index]; children != nil {
		if childIndex, isFork := children[entry.Access]; isFork {
			r.source.saveStartTable(childIndex, r.table)
		}
	}
	return entered
}

func (r *Reader) applyExit(exit *event.Event) *Access {
	index := len(r.pending) - 1
	for index >= 0 && r.pending[index].Entry.Access != exit.Access {
		index--
	}
	if index < 0 {
		return nil
	}
	exited := r.pending[index]
	if last := len(r.pending) - 1; index == last {
		r.pending = r.pending[:last]
	} else {
		r.pending = slices.Delete(r.pending, index, index+1)
	}
	if exited.Exit = exit; r.isTransient {
		r.reusable = exited
	}
	r.table.ApplyExit(exited.Entry, exit)
	switch effect := exited.Entry.Call.GetEffects().Descriptor; {
	case effect == event.DescriptorOpen, effect == event.DescriptorSocket, effect == event.DescriptorAccept:
		if exit.Result >= 0 {
			exited.Description = r.table.Get(int(exit.Result))
		}
	case exited.Entry.Call.GetSpec().Flags&event.FlagAddLocalAddress != 0:
		// These calls give the socket an address, unless another thread closed it meanwhile.
		if updated := r.table.Get(int(exited.Entry.Arguments[0])); updated != nil && exited.Description != nil && updated.ID == exited.Description.ID {
			exited.Description = updated
		}
	default:
	}
	return exited
}

func hasDescriptorArgument(call event.Call) bool {
	types := call.GetSpec().Arguments
	return call == unix.SYS_FCNTL || types != "" && event.ArgumentType(types[0]) == event.ArgumentDescriptor
}

// ReadItem returns the next access or gap in order of access number, or io.EOF.
// It reads ahead, and buffers what it passes, until that access exits. A preemption lacks no event, and is skipped.
func (r *Reader) ReadItem() (Item, error) {
	for !r.isAtEnd && (len(r.queue) == 0 || r.queue[0].Access != nil && r.isAwaited(r.queue[0].Access)) {
		current, entered, err := r.ReadEvent()
		switch {
		case errors.Is(err, io.EOF):
			r.isAtEnd = true
		case err != nil:
			return Item{}, err
		case current.Kind == event.KindEntry:
			r.queue = append(r.queue, Item{Access: entered})
		default:
			if gap, isGap := event.FindGap(current, r.GetEnteredCount()); isGap && !gap.IsPreemption() {
				r.queue = append(r.queue, Item{Gap: new(gap)})
			}
		}
	}
	if len(r.queue) == 0 {
		return Item{}, io.EOF
	}
	item := r.queue[0]
	r.queue = r.queue[1:]
	return item, nil
}

// isAwaited reports whether the Exit of an access may still follow. It cannot once its
// thread has entered another access, which happens when the Exit lies in a gap.
func (r *Reader) isAwaited(entered *Access) bool {
	if entered.Exit != nil {
		return false
	}
	last := r.queue[len(r.queue)-1].Access
	return last == nil || last == entered || last.Entry.Thread != entered.Entry.Thread
}
