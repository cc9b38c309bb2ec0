package netconf

import (
	"cmp"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
)

// session is the state that the server keeps for one client.
type session struct {
	candidate device.Candidate
	// locks are the datastores that the client has locked.
	locks []string
}

// findFailure returns the first rpc-error of a reply that is not a warning. Junos nests them in other elements.
func findFailure(reply *element) *element {
	for _, child := range reply.children {
		if child.name == "rpc-error" && child.findChild("error-severity").text != "warning" {
			return child
		}
		if child.name != "data" && child.name != "rpc-error" {
			if nested := findFailure(child); nested != nil {
				return nested
			}
		}
	}
	return nil
}

func getRejection(failure *element) protocol.Rejection {
	switch tag := failure.findChild("error-tag").text; {
	case tag == "lock-denied" || tag == "in-use" || strings.Contains(failure.findChild("error-message").text, "database locked"):
		return protocol.RejectionLocked
	case tag == "data-exists":
		return protocol.RejectionDuplicate
	case tag == "data-missing":
		return protocol.RejectionCondition
	default:
		return protocol.RejectionConstraint
	}
}

// getDatastore returns the datastore that a parameter such as <target> names.
func getDatastore(method *element, parameter, fallback string) string {
	return cmp.Or(method.findChild(parameter).findChild("").name, fallback)
}

// executeCall sets the outcome and the operations of request, and reports whether they are all its effects. reply may be nil.
func (s *session) executeCall(request *protocol.Request, call, reply *element) (isUnderstood bool) {
	var failure *element
	if reply != nil {
		failure, request.Outcome = findFailure(reply), protocol.OutcomeAcknowledged
	}
	method := call.findChild("")
	request.Action, request.ErrorClass = classifyMethod(method), classifyFailure(failure)
	if failure != nil || reply != nil && method.findChild("check").name != "" { // the reply may depend on any setting
		request.PossibleOperations = []protocol.Operation{protocol.NewStateRead()}
	}
	if strings.HasPrefix(method.name, "get") {
		if reply != nil && failure == nil {
			request.Operations = s.listReads(method, reply)
		} else if failure != nil {
			request.Outcome = protocol.OutcomeFailed
		}
		return true
	}
	if method.findChild("test-option").text == "test-only" { // it only validates the edit (RFC 6241, section 7.2)
		request.Operations = []protocol.Operation{{Kind: protocol.KindRead, Namespace: []byte(getDatastore(method, "target", device.CandidateNamespace))}}
		if failure != nil {
			request.Outcome = protocol.OutcomeFailed
		}
		return true
	}
	request.Operations, isUnderstood = s.listMutations(method, failure == nil)
	if failure == nil || !isUnderstood && !strings.HasPrefix(method.name, "commit") {
		return isUnderstood
	}
	attempted, rejection := request.Operations, getRejection(failure)
	request.Operations, request.Outcome = device.Reject(attempted, rejection), protocol.OutcomeFailed
	// A candidate with uncommitted changes cannot be locked, although no session holds its lock (RFC 6241, section 7.5).
	holder := failure.findChild("error-info").findChild("session-id").text
	if len(attempted) == 1 && attempted[0].Kind == protocol.KindLock && (holder == "0" || strings.Contains(failure.findChild("error-message").text, "modified")) {
		request.Operations[0].Value = protocol.Value{}
		request.Operations = append(request.Operations, protocol.Operation{Kind: protocol.KindRead, Namespace: attempted[0].Key, Rejection: protocol.RejectionConstraint})
	}
	// By default an edit stops at its first error, and keeps the changes before that.
	attempted = slices.DeleteFunc(attempted, func(change protocol.Operation) bool { return change.IsIndirect })
	if method.name == "edit-config" && rejection != protocol.RejectionLocked && len(attempted) > 1 && method.findChild("error-option").text != "rollback-on-error" {
		for index := range attempted {
			attempted[index].IsUncertain, attempted[index].IsIndirect, attempted[index].Value = true, true, protocol.Value{}
		}
		request.PossibleOperations = append(request.PossibleOperations, s.applyEdit(getDatastore(method, "target", ""), attempted)...)
	}
	return true
}

// listMutations changes the session only if isAccepted.
func (s *session) listMutations(method *element, isAccepted bool) (operations []protocol.Operation, isUnderstood bool) {
	target := getDatastore(method, "target", device.CandidateNamespace)
	switch strings.TrimSuffix(method.name, "-configuration") { // Junos has lock-configuration and others
	case "lock":
		if isAccepted && target == device.CandidateNamespace { // most servers refuse to lock a changed candidate
			s.candidate.MarkUncertain()
		}
		if isAccepted && !slices.Contains(s.locks, target) {
			s.locks = append(s.locks, target)
		}
		operations = append(operations, device.NewLockOperation(protocol.KindLock, target))
	case "unlock":
		operations = s.releaseLocks(func(locked string) bool { return locked == target && isAccepted })
	case "close-session":
		operations = s.releaseLocks(func(string) bool { return isAccepted })
	case "edit-config", "load", "copy-config", "delete-config":
		if operations = device.MoveOperations(listChanges(method), target); isAccepted {
			operations = s.applyEdit(target, operations)
		}
	case "commit":
		if method.findChild("check").name != "" {
			return nil, true
		}
		s.candidate.IsShared = !slices.Contains(s.locks, device.CandidateNamespace) // a changed candidate cannot be locked
		if operations = s.candidate.ListCommitted(); isAccepted {
			s.candidate.Clear()
		}
		s.candidate.IsShared = true
		return operations, method.findChild("confirmed").name == "" && method.findChild("at-time").name == ""
	case "discard-changes":
		if isAccepted {
			operations = s.candidate.Discard()
		}
	case "validate":
		operations = append(operations, protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(getDatastore(method, "source", ""))})
	case "create-subscription":
	default:
		return nil, false
	}
	return operations, true
}

func listChanges(method *element) []protocol.Operation {
	content := method.findChild("config")
	if method.name == "load-configuration" && method.findChild("configuration").name != "" {
		content = method
	}
	root := &node{element: content}
	if method.name == "copy-config" || content.isLeaf() || content.findChild("").text != "" { // a URL, or a configuration as text
		return []protocol.Operation{root.newSubtree(protocol.KindWrite)}
	}
	operation := cmp.Or(method.findChild("default-operation").text, "merge")
	return root.appendChanges(nil, operation)
}

func (s *session) applyEdit(target string, changes []protocol.Operation) []protocol.Operation {
	if target == device.CandidateNamespace {
		return s.candidate.Stage(changes)
	}
	return changes
}

// releaseLocks also discards the changes of a locked candidate (RFC 6241, section 8.3.5.2).
func (s *session) releaseLocks(isReleased func(datastore string) bool) (operations []protocol.Operation) {
	s.locks = slices.DeleteFunc(s.locks, func(locked string) bool {
		if !isReleased(locked) {
			return false
		}
		if locked == device.CandidateNamespace && s.candidate.HasChanges() {
			operations = append(operations, s.candidate.Discard()...)
		}
		operations = append(operations, device.NewLockOperation(protocol.KindUnlock, locked))
		return true
	})
	return operations
}

func (s *session) listReads(method, reply *element) []protocol.Operation {
	if method.name == "get-schema" {
		return nil
	}
	// The command line of the same device has other keys.
	reads := []protocol.Operation{{Kind: protocol.KindRead}}
	if method.name != "get" && method.name != "get-config" {
		return append(reads, protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(device.RunningNamespace)})
	}
	selections, values := (&node{element: method.findChild("filter")}).appendSelections(nil), (&node{element: reply.findChild("data")}).appendValues(nil)
	source := getDatastore(method, "source", device.RunningNamespace)
	if method.name == "get" { // operational data can depend on any setting
		selections = []protocol.Operation{{Kind: protocol.KindRead}}
	}
	if source == device.CandidateNamespace { // it has the running value of each setting that nobody has changed
		for index := range values {
			values[index].Value = protocol.Value{}
		}
		reads = append(device.MoveOperations(selections, device.RunningNamespace), reads...)
	}
	return append(device.MoveOperations(append(selections, values...), source), reads...)
}

// describeCall returns the method, its datastore and its leaves.
func describeCall(call *element) string {
	method := call.findChild("")
	words := []string{method.name, getDatastore(method, "target", getDatastore(method, "source", "")), method.findChild("config").formatLeaves(), method.findChild("filter").formatLeaves()}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func describeReply(reply *element) string {
	if reply == nil {
		return ""
	}
	if failure := findFailure(reply); failure != nil {
		return strings.TrimSpace(failure.findChild("error-tag").text + " " + failure.findChild("error-message").text)
	}
	return cmp.Or(reply.formatLeaves(), reply.findChild("").name)
}
