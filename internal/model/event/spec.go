package event

// Flags say how the shim treats a call.
type Flags uint32

// The flags of a Spec.
const (
	FlagAccess          Flags = 1 << iota // numbered, with an Entry and an Exit; otherwise an input
	FlagBlocking                          // other threads may run during the call
	FlagTimed                             // an input that has a Time
	FlagSend                              // writes its payload to the descriptor in argument 0
	FlagReceive                           // reads its payload from the descriptor in argument 0
	FlagDisabled                          // fails with Spec.Errno, so that callers use a recordable alternative
	FlagAddLocalAddress                   // the shim adds RoleLocalAddress
	FlagAddConnection                     // the shim adds the addresses and credentials of the returned socket
	FlagAddFileStatus                     // the shim adds RoleFileStatus and RoleFilePath of the returned descriptor
	FlagUnsupported                       // recorded as CallUnsupported, unless a variant applies
	FlagFutexWrite                        // changes a futex word; FlagUnsupported without FeatureFutexWrites
	FlagAdded                             // FlagUnsupported without FeatureAddedCalls

	// Only the shim's table has these.
	FlagDaemon      // typical of a program that waits for input; see client/record_mappings.c
	FlagMemory      // changes the address space
	FlagFork        // copies the address space
	FlagStrict      // allowed in seccomp's strict mode
	FlagPreparatory // may lie between a program's check for signals and its wait; see client/record_signals.c
	FlagPath        // resolves a path
	FlagDescriptor  // argument 0 is a descriptor
)

// Direction says when a buffer is captured.
type Direction uint8

// The directions of a BufferSpec.
const (
	DirectionIn        Direction = 1 << iota // before the call
	DirectionOut                             // after the call, if it succeeded
	DirectionOutAlways                       // after the call, also if it failed
)

// Shape says how the extent of a buffer is found.
type Shape uint8

// The shapes of a BufferSpec. "Count" is the argument that BufferSpec.CountArgument selects.
const (
	ShapeFixed          Shape = iota + 1 // Size bytes
	ShapeCounted                         // count elements of Size bytes
	ShapeResult                          // as many elements of Size bytes as the call returned, at most count
	ShapeString                          // NUL-terminated
	ShapeStringArray                     // a null-terminated array of strings
	ShapeLengthPointer                   // count points to the socklen_t that the kernel updates
	ShapeDescriptorSet                   // an fd_set of count bits
	ShapeInterfaceList                   // the array that a struct ifconf points to
	ShapeEthtoolRequest                  // what the ifr_data of a struct ifreq points to; see EthtoolLayout
	ShapeVector                          // count iovecs
	ShapeMessage                         // a msghdr
	ShapeMessageArray                    // count mmsghdrs
)

// BufferSpec describes one argument that points to memory.
type BufferSpec struct {
	Direction     Direction
	Shape         Shape
	Role          Role
	Argument      uint8
	CountArgument uint8
	Offset        uint8 // of the buffer from the address in Argument
	Size          uint16
}

// MaxBufferCount bounds Spec.Buffers.
const MaxBufferCount = 4

// Spec describes one call. The shim's table is generated from these.
type Spec struct {
	Name string
	// Arguments has one ArgumentType per argument. The shim records unknown calls as CallUnsupported.
	Arguments string
	Flags     Flags
	Errno     uint8
	Buffers   []BufferSpec
	// Variants refine a multiplexed call such as ioctl. The variant is selected by
	// the bits SelectorMask of the argument SelectorArgument.
	Variants         []Variant
	SelectorArgument uint8
	SelectorMask     uint32
}

// Variant is the Spec of a multiplexed call for one selector value.
type Variant struct {
	Selector uint32
	Spec     Spec
}

var specs [CallCount]Spec

// GetSpec returns the call's table entry, which is empty for an unknown call.
func (c Call) GetSpec() *Spec {
	if c >= CallCount {
		return &Spec{}
	}
	return &specs[c]
}

// GetSpec returns the table entry, or its variant, for an event that has Arguments.
func (e *Event) GetSpec() *Spec {
	spec := e.Call.GetSpec()
	for index := range spec.Variants {
		if variant := &spec.Variants[index]; variant.Selector == uint32(e.Arguments[spec.SelectorArgument])&spec.SelectorMask {
			return &variant.Spec
		}
	}
	return spec
}
