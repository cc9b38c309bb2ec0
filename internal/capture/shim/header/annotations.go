package header

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// annotation names a function of the shim that adds buffers to the event of a successful call.
type annotation struct {
	function, parameters string // the latter follow the thread
	// It applies to calls, and to those with flag, if the shim has feature and the arguments pass the test.
	calls   []event.Call
	flag    event.Flags
	feature event.Features
	test    argumentTest
}

// argumentTest requires value in the bits mask of an argument. The zero value always passes.
type argumentTest struct{ index, mask, value int }

var annotations = []annotation{
	{function: "add_pair_inodes", parameters: "get_created_pair(call)",
		calls: []event.Call{unix.SYS_PIPE, unix.SYS_PIPE2, unix.SYS_SOCKETPAIR}},
	{function: "add_connection", parameters: "call->result", flag: event.FlagAddConnection},
	{function: "add_opened_file", parameters: "call", flag: event.FlagAddFileStatus},
	{function: "write_buffer", parameters: "ROLE_WATCHED_NAMESPACE, NULL, 0", calls: []event.Call{unix.SYS_UNSHARE, unix.SYS_SETNS},
		feature: event.FeaturePIDNamespaces},
	{function: "add_position", calls: []event.Call{event.CallPreempt}, test: argumentTest{index: 0, mask: -1, value: 0}},
	{function: "add_probed_writes", calls: []event.Call{event.CallUnsupported}, feature: event.FeatureProbedCalls},
	{function: "add_received_files", parameters: "(void *)call->arguments[1], 1", calls: []event.Call{unix.SYS_RECVMSG}},
	{function: "add_received_files", parameters: "(void *)call->arguments[1], call->result", calls: []event.Call{unix.SYS_RECVMMSG}},
	{function: "add_mapped_file", parameters: "call", calls: []event.Call{unix.SYS_MMAP},
		test: argumentTest{operandFlags, unix.MAP_ANONYMOUS, 0}},
	{function: "watch_mapping", parameters: "call, &(struct stat){0}, call->arguments[1], 0", calls: []event.Call{unix.SYS_MMAP},
		test: argumentTest{operandFlags, unix.MAP_ANONYMOUS | unix.MAP_SHARED, unix.MAP_ANONYMOUS | unix.MAP_SHARED}},
}

// writeAnnotations defines ANNOTATION_CASES, the body of a switch over call->number.
// A function without parameters gets the struct record_thread, and any other its base.
func writeAnnotations(output *bytes.Buffer) {
	output.WriteString("\n#define ANNOTATION_CASES")
	for call := range event.CallCount {
		var statements []byte
		for _, a := range annotations {
			if !slices.Contains(a.calls, call) && call.GetSpec().Flags&a.flag == 0 {
				continue
			}
			parameters := "thread"
			if a.parameters != "" {
				parameters = "&thread->base, " + a.parameters
			}
			statements = fmt.Appendf(statements, " if (HAS_FEATURE(%#x) && (call->arguments[%d] & %d) == %d) { %s(%s); }",
				a.feature, a.test.index, a.test.mask, a.test.value, a.function, parameters)
		}
		if statements != nil {
			fmt.Fprintf(output, " \\\n  case %d: /* %v */%s break;", call, call, statements)
		}
	}
	output.WriteString("\n")
}
