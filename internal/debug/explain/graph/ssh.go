package graph

import (
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
)

// joinExitStatuses makes one request of an SSH command and its non-zero exit status, which the decoder reports separately.
// Both start in one access. If that access sent several commands, they stay separate.
func joinExitStatuses(requests []*Request) []*Request {
	getStart := func(subject *Request) causal.AccessID {
		return causal.AccessID{Process: subject.ID.Process, Number: subject.FirstAccess}
	}
	commands := map[causal.AccessID][]*Request{}
	for _, current := range requests {
		if current.isSSHChannel && !current.IsNotification {
			commands[getStart(current)] = append(commands[getStart(current)], current)
		}
	}
	return slices.DeleteFunc(requests, func(status *Request) bool {
		if !status.isExitStatus || len(commands[getStart(status)]) != 1 {
			return false
		}
		commands[getStart(status)][0].addExitStatus(status)
		return true
	})
}

func (r *Request) addExitStatus(status *Request) {
	if r.Outcome == protocol.OutcomeFailed || r.IsOpaque || !r.HasMutation() {
		r.Outcome = protocol.OutcomeFailed
	} else { // the status does not say which of the decoded changes took effect
		r.Outcome = protocol.OutcomeUnknown
	}
	if r.errorClass == protocol.ErrorNone {
		r.errorClass = status.errorClass
	}
	if r.ReplyAccess < status.ReplyAccess {
		r.ReplyAccess, r.ReplyTime = status.ReplyAccess, status.ReplyTime
	}
	r.Text.Form = protocol.FormAnswered
	r.Text.Received = strings.TrimSuffix(status.Text.Received+": "+r.Text.Received, ": ")
	r.Summary, r.HasExitStatus = r.Text.String(), true
}
