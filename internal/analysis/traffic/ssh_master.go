package traffic

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// OpenSSH's ControlMaster opens a channel for each ssh process that asks it over a Unix socket. The
// master makes the accesses, but the requests are those of that client, and two clients can race.

// maxSessionRequestCount bounds the requests that are kept although the server refused their channels.
const maxSessionRequestCount = 1024

// sessionRequest is a MUX_C_NEW_SESSION of OpenSSH's PROTOCOL.mux, which holds the command.
type sessionRequest struct {
	clientPID uint32
	content   []byte
}

// noteSessionRequest relies on the master reading a message apart from its length.
func (r *SSHReader) noteSessionRequest(made *access.Access) {
	const newSessionType = "\x10\x00\x00\x02"
	if content := made.Exit.Buffers.Find(event.RolePayload); made.IsReceive() && bytes.HasPrefix(content, []byte(newSessionType)) {
		kept := r.sessionRequests[max(len(r.sessionRequests)+1-maxSessionRequestCount, 0):]
		r.sessionRequests = append(kept, sessionRequest{made.Description.PeerPID, bytes.Clone(content)})
	}
}

// findClient returns the recorded process for which a channel was opened, given its first message, or nil.
func (r *SSHReader) findClient(first *ssh.Message) *int {
	argument := []byte(first.Channel.Subsystem)
	if first.Channel.Program == "exec" {
		argument = bytes.TrimSuffix(first.Content, []byte("\n"))
	}
	index := slices.IndexFunc(r.sessionRequests, func(request sessionRequest) bool { return bytes.Contains(request.content, argument) })
	if index < 0 || first.Channel.Program == "" {
		return nil
	}
	clientPID, processes := r.sessionRequests[index].clientPID, r.source.source.ListProcesses()
	r.sessionRequests = slices.Delete(r.sessionRequests, index, index+1)
	var clients []int
	for candidate := range processes {
		if process := &processes[candidate]; process.PID == clientPID && process.Script.GetKernelID() == processes[r.processIndex].Script.GetKernelID() {
			clients = append(clients, candidate)
		}
	}
	if len(clients) != 1 { // it was not recorded, or the PID was used again
		return nil
	}
	return &clients[0]
}
