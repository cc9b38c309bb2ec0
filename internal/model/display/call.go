package display

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// Call is one call to format in the style of strace.
type Call struct {
	// Entry is a KindEntry or KindInput event.
	Entry *event.Event
	// Exit is the KindExit event, the input itself, or nil if the call has not returned.
	Exit *event.Event
	// Target names what the first descriptor argument refers to, such as an address or path.
	Target string
	// IsSecret marks a payload that is a secret as a whole, such as the answer to a password prompt.
	IsSecret bool
	// Preceding is the end of the stream that the payload continues; see Formatter.MaskPart.
	Preceding []byte
}

// FormatEvent formats any single event: an entry as a call without a result, an input as
// a call with its result, and the others as a short description.
func (f *Formatter) FormatEvent(e *event.Event) string {
	switch e.Kind {
	case event.KindStart:
		return "start of the process"
	case event.KindEnd:
		return "end of the process: " + FormatWaitStatus(e.Result)
	case event.KindGap:
		gap, _ := event.FindGap(e, 0)
		return FormatGap(gap)
	case event.KindExit:
		return fmt.Sprintf("return from %s = %s", e.Call, FormatResult(e))
	case event.KindInput:
		return f.FormatCall(Call{Entry: e, Exit: e})
	default:
		return f.FormatInvocation(Call{Entry: e})
	}
}

// FormatCall returns `name(arguments) = result`. The result is "?" without an Exit.
func (f *Formatter) FormatCall(call Call) string {
	switch {
	case call.Entry.Call == event.CallSignal:
		return "--- " + GetSignalName(syscall.Signal(call.Entry.Arguments[0])) + " ---"
	case call.Exit == nil:
		return f.FormatInvocation(call) + " = ?"
	case call.Exit.Result == 0 && call.Entry.Call.IsPoll():
		return f.FormatInvocation(call) + " = 0 (timeout)"
	default:
		return f.FormatInvocation(call) + " = " + FormatResult(call.Exit)
	}
}

// FormatInvocation returns `name(arguments)`.
func (f *Formatter) FormatInvocation(call Call) string {
	spec := call.Entry.GetSpec()
	buffers := matchBuffers(spec, call)
	arguments := make([]string, min(len(spec.Arguments), event.MaxArgumentCount))
	for index := range arguments {
		if buffer, hasBuffer := buffers[index]; hasBuffer {
			arguments[index] = f.formatBuffer(call, buffer)
			continue
		}
		argumentType := event.ArgumentType(spec.Arguments[index])
		arguments[index] = formatArgument(call.Entry, index, argumentType)
		if argumentType == event.ArgumentDescriptor && call.Target != "" && index == 0 {
			arguments[index] += "<" + f.FormatText(call.Target) + ">"
		}
	}
	arguments = slices.DeleteFunc(arguments, func(argument string) bool { return argument == "" })
	if len(buffers) == 0 {
		// Pseudo-calls have buffers that belong to no argument.
		for _, role := range []event.Role{event.RolePath, event.RolePayload} {
			if content := call.Entry.Buffers.Find(role); content != nil {
				arguments = append(arguments, f.FormatPayload(content))
			}
		}
	}
	return cmp.Or(spec.Name, call.Entry.Call.String()) + "(" + strings.Join(arguments, ", ") + ")"
}

// FormatMismatch formats two calls that should have been equal, without their results.
// Long payloads are shown from shortly before their first difference.
func (f *Formatter) FormatMismatch(expected, actual *event.Event) (expectedText, actualText string) {
	format := func(e *event.Event) string {
		if e.Kind == event.KindInput {
			return f.FormatInvocation(Call{Entry: e})
		}
		return f.FormatEvent(e)
	}
	expectedText, actualText = format(expected), format(actual)
	expectedPayload, actualPayload := expected.Buffers.Find(event.RolePayload), actual.Buffers.Find(event.RolePayload)
	if expected.Call != actual.Call || expectedPayload == nil || actualPayload == nil || bytes.Equal(expectedPayload, actualPayload) {
		return expectedText, actualText
	}
	location := fmt.Sprintf(", differing at byte %d", countEqualBytes(expectedPayload, actualPayload))
	expectedPayload, actualPayload = f.MaskBytes(expectedPayload), f.MaskBytes(actualPayload)
	offset := countEqualBytes(expectedPayload, actualPayload)
	switch {
	case bytes.Equal(expectedPayload, actualPayload):
		return expectedText, actualText + location + " in a masked value (see --reveal)"
	case f.PayloadLimit <= 0 || offset < f.PayloadLimit:
		return expectedText, actualText
	default:
		offset -= f.PayloadLimit / 2
		return expectedText + location + ": ..." + Quote(expectedPayload[offset:], f.PayloadLimit),
			actualText + location + ": ..." + Quote(actualPayload[offset:], f.PayloadLimit)
	}
}

func countEqualBytes(a, b []byte) int {
	count := 0
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// FormatResult returns the return value of an exit or input, with the errno of a failure.
func FormatResult(exit *event.Event) string {
	if errno := exit.GetErrno(); errno != 0 {
		return "-1 " + FormatErrno(errno)
	}
	switch exit.Call {
	case unix.SYS_MMAP, unix.SYS_MREMAP, unix.SYS_BRK:
		return fmt.Sprintf("%#x", exit.Result)
	default:
		return strconv.FormatInt(exit.Result, 10)
	}
}

// argumentBuffer is the recorded memory behind one pointer argument.
type argumentBuffer struct {
	spec        event.BufferSpec
	contents    [][]byte
	isReference bool
}

// matchBuffers assigns the buffers of a call to its pointer arguments, by argument index.
// What the call wrote replaces what it read, as in the pollfd array of poll, except for a timeout.
func matchBuffers(spec *event.Spec, call Call) map[int]argumentBuffer {
	matches := map[int]argumentBuffer{}
	match := func(buffers event.Buffers, directions event.Direction) event.Buffers {
		for _, bufferSpec := range spec.Buffers {
			if bufferSpec.Direction&directions == 0 || call.Entry.Arguments[bufferSpec.Argument] == 0 {
				continue
			}
			var buffer argumentBuffer
			_, isInput := matches[int(bufferSpec.Argument)]
			isTimeout := isInput && bufferSpec.Shape == event.ShapeFixed
			if buffer, buffers = cutArgumentBuffer(buffers, bufferSpec); buffer.contents != nil && !isTimeout {
				matches[int(bufferSpec.Argument)] = buffer
			}
		}
		return buffers
	}
	remaining := match(call.Entry.Buffers, event.DirectionIn)
	if call.Exit != nil {
		if call.Exit.Kind == event.KindExit {
			remaining = call.Exit.Buffers
		}
		match(remaining, event.DirectionOut|event.DirectionOutAlways)
	}
	return matches
}

func cutArgumentBuffer(buffers event.Buffers, spec event.BufferSpec) (argumentBuffer, event.Buffers) {
	buffer := argumentBuffer{spec: spec}
	isRepeated := spec.Shape == event.ShapeStringArray || spec.Shape == event.ShapeMessageArray
	if spec.Shape == event.ShapeMessage || spec.Shape == event.ShapeMessageArray {
		buffer.spec.Role = event.RolePayload
	}
	for role, content, rest, ok := buffers.Cut(); ok; role, content, rest, ok = rest.Cut() {
		if role&^event.RoleReference != buffer.spec.Role {
			continue
		}
		buffer.contents, buffer.isReference, buffers = append(buffer.contents, content), role&event.RoleReference != 0, rest
		if !isRepeated {
			break
		}
	}
	return buffer, buffers
}

func (f *Formatter) formatBuffer(call Call, buffer argumentBuffer) string {
	const hashPrefixSize = 6
	content := buffer.contents[0]
	if buffer.isReference {
		return fmt.Sprintf("<blob %x>", content[:min(len(content), hashPrefixSize)])
	}
	texts := make([]string, len(buffer.contents))
	switch buffer.spec.Role {
	case event.RolePath:
		return Quote(f.MaskBytes(content), 0)
	case event.RolePeerAddress:
		return f.MaskText(FormatAddress(content))
	case event.RoleArgument:
		for index, argument := range buffer.contents {
			texts[index] = string(argument)
		}
		for index, argument := range f.MaskArgv(texts) {
			texts[index] = Quote([]byte(argument), f.PayloadLimit)
		}
		return "[" + strings.Join(texts, ", ") + "]"
	case event.RoleEnvironment:
		if !f.Reveal {
			return "/* " + FormatCount(len(texts), "variable", "variables") + " */"
		}
		for index, variable := range buffer.contents {
			texts[index] = Quote(variable, 0)
		}
		return "[" + strings.Join(texts, ", ") + "]"
	case event.RolePayload:
		if call.IsSecret && !f.Reveal {
			return masking.Mask
		}
		preceding := call.Preceding
		for index, payload := range buffer.contents {
			texts[index], preceding = f.FormatPart(preceding, payload), masking.GetTail(payload)
		}
		return strings.Join(texts, ", ")
	default:
		return formatStruct(call.Entry.Call, buffer.spec, content)
	}
}
