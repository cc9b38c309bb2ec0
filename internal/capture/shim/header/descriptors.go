package header

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// descriptorFlags are what the shim remembers about a descriptor.
type descriptorFlags struct {
	Known          bool
	Stdout, Stderr bool // it is that stream of the script
	Local, Remote  bool // it is a file or directory that has no server, or one that may have
	Socket         bool
	Large          bool // a regular file of MIN_LARGE_FILE_SIZE or more
	Sqlite         bool // SQLite has used it for a database
	Received       bool // through SCM_RIGHTS
	// A call that the ring has dropped did these. See client/record_descriptors.c.
	Changed, Accepted, Used bool
}

// descriptorEffects are what a call does to descriptors, as far as the shim needs it.
type descriptorEffects struct {
	ChangesArgument bool // closes, binds or connects argument 0, even if it fails
	ClosesArgument  bool
	ClosesRange     bool // up to argument 1
	Replaces        bool // argument 1
	CreatesResult   bool
	CreatesPair     bool
	ChangesCwd      bool
	Transfers       bool // moves bytes through argument 0
	Writes          bool
}

// describeDescriptorEffects also returns the flags of the descriptor that is the result of the call.
func describeDescriptorEffects(call *event.Event, spec *event.Spec) (effects descriptorEffects, created descriptorFlags) {
	effects.Transfers = spec.Flags&(event.FlagSend|event.FlagReceive) != 0 || call.Call == unix.SYS_SENDFILE
	effects.Writes = spec.Flags&event.FlagSend != 0 || call.Call.IsKernelTransfer()
	switch call.GetEffects().Descriptor {
	case event.DescriptorNone:
	case event.DescriptorAccept:
		effects.CreatesResult, created.Accepted = true, true
	case event.DescriptorPipe, event.DescriptorSocketPair:
		effects.CreatesPair = true
	case event.DescriptorDuplicate:
		effects.CreatesResult, created.Used = true, true
	case event.DescriptorReplace:
		effects.CreatesResult, effects.Replaces, created.Used = true, true, true
	case event.DescriptorClose:
		effects.ChangesArgument, effects.ClosesArgument = true, true
	case event.DescriptorCloseRange:
		effects.ClosesRange = true
	case event.DescriptorConnect, event.DescriptorBind:
		effects.ChangesArgument = true
	case event.DescriptorChangeDirectory:
		effects.ChangesCwd = true
	default:
		effects.CreatesResult = true
	}
	return effects, created
}

// writeBitNames defines a bit for each field of T, which has only booleans.
func writeBitNames[T any](output *bytes.Buffer, prefix string) {
	for field := range reflect.TypeFor[T]().Fields() {
		fmt.Fprintf(output, "#define %s_%s %d\n", prefix, strings.ToUpper(convertName(field.Name)), 1<<field.Index[0])
	}
}

// encodeBits returns the bits of writeBitNames for the true fields of flags.
func encodeBits(flags any) (bits uint16) {
	for field, value := range reflect.ValueOf(flags).Fields() {
		if value.Bool() {
			bits |= 1 << field.Index[0]
		}
	}
	return bits
}
