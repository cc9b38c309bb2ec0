package event_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestEachPathHasAnEffect(t *testing.T) {
	for call := range event.CallCount {
		buffers, effects := call.GetSpec().Buffers, call.GetEffects().Paths
		for index := range event.MaxBufferCount {
			isPath := index < len(buffers) && buffers[index].Role == event.RolePath
			hasEffect := index < len(effects) && effects[index] != event.FileNone
			if isPath != hasEffect {
				t.Errorf("buffer %d of %v: isPath is %t and hasEffect is %t; see table_effects.go", index, call, isPath, hasEffect)
			}
		}
	}
}

func TestEffectsAgreeWithTheSpecs(t *testing.T) {
	for call := range event.CallCount {
		spec, effects := call.GetSpec(), call.GetEffects()
		hasType := func(argument uint8, expected event.ArgumentType) bool {
			return int(argument) < len(spec.Arguments) && event.ArgumentType(spec.Arguments[argument]) == expected
		}
		for _, field := range []event.BitField{effects.OpenFlags, effects.MessageFlags, effects.CloseOnExec} {
			if field.Mask != 0 && !hasType(field.Argument, event.ArgumentInt) {
				t.Errorf("%v with the arguments %q has flags at index %d", call, spec.Arguments, field.Argument)
			}
		}
		timeoutType := event.ArgumentPointer
		if effects.Timeout.Unit == time.Millisecond {
			timeoutType = event.ArgumentInt
		}
		if effects.Timeout.Unit != 0 && !hasType(effects.Timeout.Argument, timeoutType) {
			t.Errorf("%v with the arguments %q has a timeout at index %d", call, spec.Arguments, effects.Timeout.Argument)
		}
		if effects.File != event.FileNone && !hasType(0, event.ArgumentDescriptor) {
			t.Errorf("%v with the arguments %q has an effect on the file of argument 0", call, spec.Arguments)
		}
		if call.IsOpen() != (spec.Flags&event.FlagAddFileStatus != 0) || call.IsAccept() != (spec.Flags&event.FlagAddConnection != 0) {
			t.Errorf("%v has the flags %#x and the descriptor effect %d", call, spec.Flags, effects.Descriptor)
		}
	}
}

func encodeStruct(value any) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, value)
	return encoded
}

func TestGetTimeout(t *testing.T) {
	type arguments = [event.MaxArgumentCount]uint64
	buffers := eventtest.NewBuffers(event.RoleStruct, encodeStruct([2]int64{2, 5}))
	for _, test := range []struct {
		entry    event.Event
		expected time.Duration
		isKnown  bool
	}{
		{event.Event{Call: unix.SYS_POLL, Arguments: arguments{1, 2, 30}, Buffers: buffers}, 30 * time.Millisecond, true},
		{event.Event{Call: unix.SYS_EPOLL_WAIT, Arguments: arguments{3, 1, 1, 1<<64 - 1}}, event.NoTimeout, true},
		{event.Event{Call: unix.SYS_PPOLL, Arguments: arguments{1, 2, 0}, Buffers: buffers}, event.NoTimeout, true},
		{event.Event{Call: unix.SYS_SELECT, Arguments: arguments{4: 1}, Buffers: buffers}, 2*time.Second + 5*time.Microsecond, true},
		{event.Event{Call: unix.SYS_NANOSLEEP, Arguments: arguments{1, 1}, Buffers: buffers}, 2*time.Second + 5, true},
		{event.Event{Call: unix.SYS_CLOCK_NANOSLEEP, Arguments: arguments{2: 1}, Buffers: buffers}, 2*time.Second + 5, true},
		{event.Event{Call: unix.SYS_EPOLL_PWAIT2, Arguments: arguments{3, 1, 1, 0}}, event.NoTimeout, true},
		{event.Event{Call: unix.SYS_EPOLL_PWAIT2, Arguments: arguments{3, 1, 1, 1}}, event.NoTimeout, false},
	} {
		if timeout, isKnown := test.entry.GetTimeout(); timeout != test.expected || isKnown != test.isKnown {
			t.Errorf("%v%v gives %v and %t, expected %v and %t",
				test.entry.Call, test.entry.Arguments, timeout, isKnown, test.expected, test.isKnown)
		}
	}
}

func TestStatAndStatxGiveTheSameStatus(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var basic unix.Stat_t
	var extended unix.Statx_t
	for _, err := range []error{
		os.WriteFile(path, []byte("12345"), 0o600), os.Link(path, path+"2"),
		unix.Stat(path, &basic), unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS, &extended),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	expected := event.FileStatus{
		Device: basic.Dev, Inode: basic.Ino, Size: 5, ChangeTime: basic.Ctim.Nano(), ModificationTime: basic.Mtim.Nano(),
		LinkCount: 2, Mode: unix.S_IFREG | 0o600, UID: basic.Uid, GID: basic.Gid,
	}
	for call, encoded := range map[event.Call][]byte{unix.SYS_STAT: encodeStruct(basic), unix.SYS_STATX: encodeStruct(extended)} {
		input := event.Event{Call: call, Buffers: eventtest.NewBuffers(event.RoleStruct, encoded)}
		if status, _ := input.GetFileStatus(); status != expected {
			t.Errorf("%v gives %+v, expected %+v", call, status, expected)
		}
	}
}

// FuzzEffects checks that no damaged event makes a reader of the table panic.
func FuzzEffects(f *testing.F) {
	for _, call := range []uint16{unix.SYS_STATX, unix.SYS_RENAMEAT, unix.SYS_FCNTL, unix.SYS_PPOLL, unix.SYS_CHDIR} {
		buffers := eventtest.NewBuffers(event.RolePath, "a").Append(event.RolePath, nil).Append(event.RolePath, nil)
		f.Add(call, uint64(unix.F_SETLK), []byte(buffers))
	}
	f.Fuzz(func(t *testing.T, call uint16, argument uint64, buffers []byte) {
		e := event.Event{Call: event.Call(call), Buffers: buffers}
		e.Arguments = [...]uint64{argument, argument, argument, argument, argument, 0}
		e.GetTimeout()
		e.GetFileStatus()
		e.GetLockRequest()
		for _, path := range e.ListPaths() {
			if len(path.Name) > 0 && path.Effect <= event.FileText {
				t.Errorf("%v has the path %q with the effect %d", e.Call, path.Name, path.Effect)
			}
		}
	})
}
