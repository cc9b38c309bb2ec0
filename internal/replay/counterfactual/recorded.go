package counterfactual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// maxTailCallCount bounds the calls that are kept of what follows the start of a trial.
const maxTailCallCount = 200_000

// recordedCall is an access or an input with its answer.
type recordedCall struct {
	// entry and exit are the same event for an input.
	entry, exit *event.Event
	// payload is what a send or receive transferred.
	payload []byte
	// created holds the descriptions that the call returned.
	created []*descriptor.Description
}

func (c *recordedCall) isSend() bool { return c.entry.GetSpec().Flags&event.FlagSend != 0 }

// Tail is what one process recorded from the start of a trial on. It is immutable, so trials share it.
type Tail struct {
	log     event.Log
	process *event.Process
	// table and startTime are those at the Entry of the first access.
	table     *descriptor.Table
	startTime int64
	// transfers holds the completed sends and receives of each description, and calls its other calls.
	transfers, calls map[descriptor.ID][]*recordedCall
	// processCalls holds the calls without a descriptor by formatCallKey, and earlierInputs the last such input before the start.
	processCalls  map[string][]*recordedCall
	earlierInputs map[string]*recordedCall
	forks, waits  []*recordedCall
	// sends holds the accesses that sent to a peer or wrote a file.
	sends []uint64
	// connections holds the sockets that connect to each address, in order.
	connections map[descriptor.Address][]*descriptor.Description
	// interests holds the struct epoll_event of each descriptor of each epoll instance.
	interests map[descriptor.ID]map[int][]byte
	// isNonBlocking marks the descriptions on which a receive ever failed with EAGAIN.
	isNonBlocking map[descriptor.ID]bool
	// eventCounts holds what the process had written to each eventfd at the start, and had not read.
	eventCounts map[descriptor.ID]uint64
	// kills holds the calls that sent a signal to another process.
	kills []*recordedCall
	// alarms holds the Entry of each handler of SIGALRM.
	alarms []*event.Event
}

// LoadTail reads a process from the Entry of startAccess to its end or its next exec.
func LoadTail(ctx context.Context, log event.Log, source *access.Source, processIndex int, startAccess uint64) (*Tail, error) {
	tail := &Tail{log: log, process: &log.ListProcesses()[processIndex],
		transfers: map[descriptor.ID][]*recordedCall{}, calls: map[descriptor.ID][]*recordedCall{},
		processCalls: map[string][]*recordedCall{}, earlierInputs: map[string]*recordedCall{}, eventCounts: map[descriptor.ID]uint64{},
		connections: map[descriptor.Address][]*descriptor.Description{}, interests: map[descriptor.ID]map[int][]byte{}, isNonBlocking: map[descriptor.ID]bool{}}
	reader, err := tail.openReader(ctx, source, processIndex, startAccess)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for callCount := 0; callCount < maxTailCallCount; {
		current, made, err := reader.ReadEvent()
		switch {
		case errors.Is(err, io.EOF) && tail.table != nil:
			return tail, nil
		case err != nil:
			return nil, fmt.Errorf("read access %d of %s: %w", startAccess, tail.process.Name, err)
		case current.Kind == event.KindEntry && current.Access == startAccess:
			tail.table, tail.startTime = reader.GetTable().Fork(processIndex, tail.process.PID), current.Time
		case current.Kind == event.KindExit && current.Call.IsExec() && current.Result == 0 && tail.table != nil:
			return tail, nil
		case current.Kind != event.KindInput && (current.Kind != event.KindExit || made == nil):
		case tail.table == nil:
			tail.addEarlierCall(current, made)
		default:
			if err := tail.addCall(ctx, current, made, reader.GetTable()); err != nil {
				return nil, err
			}
			callCount++
		}
	}
	return tail, nil
}

// openReader returns a reader before startAccess. In a long process it skips the events between the first and the last
// earlierAccessCount accesses, unless the state of an open descriptor depends on those.
func (t *Tail) openReader(
	ctx context.Context, source *access.Source, processIndex int, startAccess uint64,
) (*access.Reader, error) {
	const earlierAccessCount = 4096
	position, _ := source.FindPosition(processIndex, startAccess-min(startAccess, earlierAccessCount))
	if position == nil || position.GetEnteredCount() <= earlierAccessCount || hasEventDescriptor(position.GetTable()) {
		source.PrefetchAccesses(processIndex, event.AccessRange{Last: startAccess + maxTailCallCount})
		return source.OpenTransient(ctx, processIndex)
	}
	source.PrefetchAccesses(processIndex, event.AccessRange{Last: earlierAccessCount},
		event.AccessRange{First: position.GetEnteredCount(), Last: startAccess + maxTailCallCount})
	leading, err := source.OpenTransient(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	defer leading.Close()
	for leading.GetEnteredCount() < earlierAccessCount {
		current, made, err := leading.ReadEvent()
		if err != nil {
			return nil, fmt.Errorf("read the start of %s: %w", t.process.Name, err)
		} else if current.Kind == event.KindInput {
			t.addEarlierCall(current, made)
		}
	}
	return source.OpenAt(ctx, processIndex, position)
}

// hasEventDescriptor reports whether table has an epoll instance or an eventfd.
func hasEventDescriptor(table *descriptor.Table) bool {
	for _, description := range table.All() {
		if description.Path == descriptor.EventCounterPath || description.Kind == descriptor.KindEpoll {
			return true
		}
	}
	return false
}

func (t *Tail) addEarlierCall(current *event.Event, made *access.Access) {
	switch {
	case made == nil:
		if !edit.IsQuery(current) && current.Call != unix.SYS_MMAP && findDescriptorArgument(current) < 0 {
			input := new(current.Clone())
			t.earlierInputs[formatCallKey(input)] = &recordedCall{entry: input, exit: input}
		}
	case made.Description == nil:
	case made.GetErrno() == unix.EAGAIN:
		t.isNonBlocking[made.Description.ID] = true
	case made.Description.Path == descriptor.EventCounterPath && made.IsSend():
		t.eventCounts[made.Description.ID] += parseEventCount(made.Entry)
	case made.Description.Path == descriptor.EventCounterPath && made.IsReceive():
		delete(t.eventCounts, made.Description.ID)
	case made.Entry.Call == unix.SYS_EPOLL_CTL && made.GetErrno() == 0:
		t.interests[made.Description.ID] = updateInterests(t.interests[made.Description.ID], made.Entry)
	}
}

// updateInterests returns a copy of the registrations of an epoll instance after an epoll_ctl.
func updateInterests(interests map[int][]byte, control *event.Event) map[int][]byte {
	updated := map[int][]byte{}
	maps.Copy(updated, interests)
	number := int(control.Arguments[2])
	if updated[number] = bytes.Clone(control.Buffers.Find(event.RoleStruct)); control.Arguments[1] == unix.EPOLL_CTL_DEL {
		delete(updated, number)
	}
	return updated
}

func (t *Tail) addCall(ctx context.Context, current *event.Event, made *access.Access, table *descriptor.Table) (err error) {
	call := &recordedCall{exit: new(current.Clone())}
	call.entry = call.exit
	var target *descriptor.Description
	if made != nil {
		call.entry, call.created = new(made.Entry.Clone()), listCreated(made, table)
	}
	if index := findDescriptorArgument(call.entry); index == 0 && made != nil {
		target = made.Description
	} else if index >= 0 {
		target = table.Get(int(call.entry.Arguments[index]))
	}
	if call.entry.Call == unix.SYS_KILL && call.entry.Arguments[1] != 0 && call.entry.Arguments[0] != uint64(t.process.PID) {
		t.kills = append(t.kills, call)
	}
	switch number := call.entry.Call; {
	case number == event.CallSignal && call.entry.Arguments[0] == uint64(unix.SIGALRM):
		t.alarms = append(t.alarms, call.entry)
	case number.IsFork():
		t.forks = append(t.forks, call)
	case number == unix.SYS_WAIT4:
		if current.Result > 0 {
			t.waits = append(t.waits, call)
		}
	case target == nil || number.IsAccept():
		key := formatCallKey(call.entry)
		t.processCalls[key] = append(t.processCalls[key], call)
	case made != nil && (made.IsSend() || made.IsReceive() && isStream(target)):
		if errno := made.GetErrno(); errno == unix.EAGAIN {
			t.isNonBlocking[target.ID] = true
		} else if errno != unix.EINTR && errno != event.ErrnoRestart && !made.IsPeek() {
			call.payload, err = made.ReadPayload(ctx)
			call.payload = bytes.Clone(call.payload)
			if made.IsSend() && target.GetOutput() == descriptor.NoStream && (target.Kind == descriptor.KindFile || target.IsSocket() && !target.IsPair) {
				t.sends = append(t.sends, made.GetNumber())
			}
			t.transfers[target.ID] = append(t.transfers[target.ID], call)
		}
	default:
		if number == unix.SYS_CONNECT {
			address := table.ResolveAddress(call.entry.Buffers.Find(event.RolePeerAddress))
			t.connections[address] = append(t.connections[address], target)
		}
		t.calls[target.ID] = append(t.calls[target.ID], call)
	}
	return err
}

// listCreated returns the descriptions that an access has just created.
func listCreated(made *access.Access, table *descriptor.Table) (created []*descriptor.Description) {
	if made.Exit.Result < 0 || made.IsSend() || made.IsReceive() {
		return nil
	}
	for _, description := range table.All() {
		if description.ID.Access == made.GetNumber() && int(description.ID.Process) == made.GetProcessIndex() {
			created = append(created, description)
		}
	}
	if len(created) == 2 && created[0].ID.Ordinal > created[1].ID.Ordinal {
		created[0], created[1] = created[1], created[0]
	}
	return created
}

// isStream reports whether a receive on the description can block.
func isStream(description *descriptor.Description) bool {
	return description.Kind == descriptor.KindSocket || description.Kind == descriptor.KindPipe || description.Terminal != "" || description.IsTerminalMaster
}

// findDescriptorArgument returns the index of the descriptor that a call operates on, or -1 if it has none or names a path.
func findDescriptorArgument(call *event.Event) int {
	index := strings.IndexByte(call.GetSpec().Arguments, byte(event.ArgumentDescriptor))
	if index < 0 || int64(call.Arguments[index]) < 0 || len(call.Buffers.Find(event.RolePath)) > 0 {
		return -1
	}
	return index
}

// formatCallKey returns a text that is equal for calls that differ at most in descriptors and addresses.
func formatCallKey(call *event.Event) string {
	key := fmt.Append(nil, call.Call)
	for index, argumentType := range []byte(call.GetSpec().Arguments) {
		if event.ArgumentType(argumentType) != event.ArgumentDescriptor && event.ArgumentType(argumentType) != event.ArgumentAddress {
			key = fmt.Append(key, " ", call.Arguments[index])
		}
	}
	for role, content := range call.Buffers.All() {
		if role == event.RolePath {
			key = append(append(key, 0), content...)
		}
	}
	return string(key)
}
