package inspect

import (
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/kernelstate"
)

// IncludeKernelRequests returns a copy that also visits the requests to those tables and settings of the kernel that have an edge.
// Every program reads some of the others at its start.
func (a *Analyzer) IncludeKernelRequests() (*Analyzer, error) {
	including := *a
	including.isKernelKeyShown = map[string]bool{}
	keys, err := a.Index.ListLocalKeys()
	for _, key := range keys {
		if kernelstate.IsKernelPath(key) || kernelstate.HasTablePrefix(key) {
			including.isKernelKeyShown[key] = true
		}
	}
	return &including, err
}

// visitKernelRequest passes decoded to visit if it has a key that is shown.
func (a *Analyzer) visitKernelRequest(decoded *DecodedRequest, visit func(*DecodedRequest)) {
	decoded.Operations, decoded.followsPrompt = a.selectKernelOperations(decoded.Request), false
	// Many files in /proc share one key, so the bytes of a read or write must not become its value.
	decoded.File.Call = unix.SYS_IOCTL
	if decoded.File.IsRefused {
		decoded.Outcome = protocol.OutcomeFailed
	}
	if len(decoded.Operations) > 0 {
		visit(decoded)
	}
}

// selectKernelOperations returns those that are shown. A change alters unknown entries of its table, and so overwrites no other change.
func (a *Analyzer) selectKernelOperations(request *traffic.Request) (selected []protocol.Operation) {
	for _, operation := range request.Operations {
		if operation.Kind.IsMutation() {
			operation.Kind, operation.IsUncertain = protocol.KindAppend, true
		}
		if a.isKernelKeyShown[string(operation.Key)] {
			selected = append(selected, operation)
		}
	}
	return selected
}
