package device

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// nestedLogins follows the logins from one device to another within a session.
type nestedLogins struct {
	// logins has those that have not ended, the innermost last.
	logins []nestedLogin
	// isConnecting says that a login command has been typed since the last command prompt.
	isConnecting bool
}

// nestedLogin has the prompt name to which a logout returns, and the host name of the inner device.
type nestedLogin struct{ outerName, hostName string }

func (n *nestedLogins) addCommand(line string) {
	verb, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(line, "run "), "do "), " ")
	n.isConnecting = verb == "ssh" || verb == "telnet"
}

// applyPrompt takes each command prompt and the name of the previous one.
func (n *nestedLogins) applyPrompt(previousName string, next *prompt) {
	if !next.hasName(previousName) {
		if index := slices.IndexFunc(n.logins, func(login nestedLogin) bool { return next.hasName(login.outerName) }); index >= 0 {
			n.logins = n.logins[:index]
		} else if hostName := getHostName(next.name); n.isConnecting && hostName != getHostName(previousName) {
			n.logins = append(n.logins, nestedLogin{previousName, hostName})
		}
	}
	n.isConnecting = false
}

func getHostName(promptName string) string { return promptName[strings.IndexByte(promptName, '@')+1:] }

// qualifyKeys returns operations with the host name of an inner device before each key.
func (n *nestedLogins) qualifyKeys(operations []protocol.Operation) []protocol.Operation {
	if len(n.logins) > 0 {
		operations = slices.Clone(operations)
		for index := range operations {
			operations[index].Key = append([]byte(n.logins[len(n.logins)-1].hostName+": "), operations[index].Key...)
		}
	}
	return operations
}
