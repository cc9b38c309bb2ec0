package event

import "golang.org/x/sys/unix"

// This file holds the vocabulary of the call table, and the table_*.go files its entries.

// Sizes of kernel structures on x86-64.
const (
	sizeInt        = 4
	sizeLong       = 8
	sizePollEntry  = 8
	sizeEpollEvent = 12
	sizeTime       = 16 // timespec or timeval
	sizeTimer      = 32 // itimerspec or itimerval
	sizeSignalInfo = 128
	sizeFileStatus = 144
	sizeUsage      = 144
)

func newSpec(name, arguments string, flags Flags, buffers ...BufferSpec) Spec {
	return Spec{Name: name, Arguments: arguments, Flags: flags, Buffers: buffers}
}

// defineAccess adds an access during which other threads may run.
func defineAccess(call Call, name, arguments string, flags Flags, buffers ...BufferSpec) {
	specs[call] = newSpec(name, arguments, FlagAccess|FlagBlocking|flags, buffers...)
}

// defineImmediateAccess adds an access that never waits for another thread.
func defineImmediateAccess(call Call, name, arguments string, flags Flags, buffers ...BufferSpec) {
	specs[call] = newSpec(name, arguments, FlagAccess|flags, buffers...)
}

func defineInput(call Call, name, arguments string, buffers ...BufferSpec) {
	specs[call] = newSpec(name, arguments, 0, buffers...)
}

func defineDisabled(call Call, name string, errno unix.Errno) {
	specs[call] = Spec{Name: name, Flags: FlagDisabled, Errno: uint8(errno)}
}

// disableVariants makes the call fail with errno for some values of its selector.
func disableVariants(call Call, selectors []uint32, arguments string, errno unix.Errno) {
	base := &specs[call]
	for _, selector := range selectors {
		disabled := Spec{Name: base.Name, Arguments: arguments, Flags: base.Flags&FlagAccess | FlagDisabled, Errno: uint8(errno)}
		base.Variants = append(base.Variants, Variant{selector, disabled})
	}
}

// defineMultiplexed adds a call that is supported only for some values of the bits mask of one argument.
func defineMultiplexed(call Call, name string, selectorArgument uint8, mask uint32) {
	specs[call] = Spec{Name: name, Flags: FlagUnsupported}
	setSelector(call, selectorArgument, mask)
}

// setSelector says which bits of which argument select a variant of the call.
func setSelector(call Call, argument uint8, mask uint32) {
	specs[call].SelectorArgument, specs[call].SelectorMask = argument, mask
}

func defineVariants(call Call, selectors []uint32, arguments string, flags Flags, buffers ...BufferSpec) {
	base := &specs[call]
	for _, selector := range selectors {
		base.Variants = append(base.Variants, Variant{selector, newSpec(base.Name, arguments, flags, buffers...)})
	}
}

func describePath(argument uint8) BufferSpec {
	return BufferSpec{Direction: DirectionIn, Shape: ShapeString, Role: RolePath, Argument: argument}
}

func describeStruct(direction Direction, argument uint8, size uint16) BufferSpec {
	return BufferSpec{Direction: direction, Shape: ShapeFixed, Role: RoleStruct, Argument: argument, Size: size}
}

func describeOutput(argument uint8, size uint16) BufferSpec {
	return describeStruct(DirectionOut, argument, size)
}

// describeFailureOutput describes an output that the kernel writes also when the call fails.
func describeFailureOutput(argument uint8, size uint16) BufferSpec {
	return describeStruct(DirectionOutAlways, argument, size)
}

// addOffset returns the buffer for the bytes that follow a header of offset bytes.
func (b BufferSpec) addOffset(offset uint8) BufferSpec {
	b.Offset = offset
	return b
}

// describeArray describes a buffer whose extent depends on countArgument.
func describeArray(direction Direction, shape Shape, role Role, argument, countArgument uint8, size uint16) BufferSpec {
	return BufferSpec{Direction: direction, Shape: shape, Role: role, Argument: argument, CountArgument: countArgument, Size: size}
}

// describeResult describes as many output bytes as the call returned.
func describeResult(role Role, argument, countArgument uint8) BufferSpec {
	return describeArray(DirectionOut, ShapeResult, role, argument, countArgument, 1)
}
