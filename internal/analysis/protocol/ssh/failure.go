package ssh

import (
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// Failure is something that the server refused or reported outside the data of a channel. It holds no credential.
type Failure struct {
	Request, Reply       string
	RequestTag, ReplyTag protocol.Tag
	Action               protocol.Action
	ErrorClass           protocol.ErrorClass
	// IsExitStatus is protocol.Request.IsExitStatus.
	IsExitStatus bool
}

// maxMethodCount bounds the methods that a failed login lists.
const maxMethodCount = 8

// login follows user authentication (RFC 4252). Clients try several methods, so a refusal counts only if no success follows.
type login struct {
	user    string
	methods []string
	// lastTag is that of the client's last message.
	lastTag protocol.Tag
	failure *Failure
}

// applyMessage takes every message.
func (l *login) applyMessage(sender side, payload []byte, tag protocol.Tag) {
	reader := fieldReader{rest: payload[1:]}
	switch number := payload[0]; {
	case sender == client && number == messageAuthenticationRequest:
		l.user, l.lastTag = string(reader.readString()), tag
		reader.readString() // the service
		if method := string(reader.readString()); method != "none" && !slices.Contains(l.methods, method) && len(l.methods) < maxMethodCount {
			l.methods = append(l.methods, method)
		}
	case sender == client:
		l.lastTag = tag
	case number == messageAuthenticationSuccess:
		l.failure = nil
	case number == messageAuthenticationFailure:
		l.failure = &Failure{Request: "login " + l.user, RequestTag: l.lastTag, ReplyTag: tag,
			Action: protocol.ActionLogin, ErrorClass: protocol.ErrorAuthentication,
			Reply: fmt.Sprintf("authentication failed with %q; the server accepts %q", strings.Join(l.methods, ","), reader.readString())}
	case number == messageDisconnect:
		const reasonByApplication = 11
		if reason := reader.readNumber(); reason != reasonByApplication && l.lastTag.Access != 0 {
			l.failure = &Failure{Request: strings.TrimSpace("session " + l.user), RequestTag: l.lastTag, ReplyTag: tag,
				ErrorClass: classifyDisconnect(int(reason)), Reply: fmt.Sprintf("disconnected with reason %d: %s", reason, reader.readString())}
		}
	}
}

// classifyDisconnect takes a reason code of RFC 4253, section 11.1.
func classifyDisconnect(reason int) protocol.ErrorClass {
	const tooManyConnections, noMoreAuthenticationMethods, illegalUserName = 12, 14, 15
	switch reason {
	case tooManyConnections:
		return protocol.ErrorConnectionLimit
	case noMoreAuthenticationMethods, illegalUserName:
		return protocol.ErrorAuthentication
	default:
		return protocol.ErrorOther
	}
}

// GetFinalFailure returns the refused login or the server's disconnect with which the connection has ended so far, or nil.
func (s *Session) GetFinalFailure() *Failure { return s.login.failure }

// AwaitsExitStatus reports whether the client is OpenSSH, which stays connected until each command has exited.
func (s *Session) AwaitsExitStatus() bool {
	return strings.HasPrefix(string(s.versions[client]), "SSH-2.0-OpenSSH")
}

// ReportsExitStatus reports whether the server is OpenSSH, which sends the status of a command that has exited before it disconnects.
func (s *Session) ReportsExitStatus() bool {
	return strings.HasPrefix(string(s.versions[server]), "SSH-2.0-OpenSSH")
}

// parseExit returns the Failure that a channel request of the server reports for the command of c, or nil.
func (c *Channel) parseExit(request *fieldReader, tag protocol.Tag) *Failure {
	kind, failure := string(request.readString()), Failure{Request: "exec " + c.command, RequestTag: c.commandTag, ReplyTag: tag}
	failure.ErrorClass, failure.IsExitStatus = protocol.ErrorOther, true
	if request.readBytes(1); c.Program != "exec" {
		return nil
	}
	c.hasExited = c.hasExited || kind == "exit-signal" || kind == "exit-status"
	if kind == "exit-signal" {
		failure.Reply = "killed by SIG" + string(request.readString())
	} else if status := request.readNumber(); kind == "exit-status" && status != 0 {
		failure.Reply = fmt.Sprint("exit status ", status)
	} else {
		return nil
	}
	return &failure
}
