package device

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// classifyCommand returns the Action of a command with words, given what the dialect has made of it before any rejection.
// wasConfiguring and isConfiguring give the mode before and after it.
func classifyCommand(words []string, executed *result, wasConfiguring, isConfiguring bool) protocol.Action {
	if verb := strings.ToLower(words[0]); wasConfiguring && len(words) > 1 && (verb == "do" || verb == "run") {
		return classifyCommand(words[1:], executed, false, false)
	}
	derived := protocol.DeriveAction(executed.operations)
	locks := derived & (protocol.ActionLock | protocol.ActionUnlock)
	switch verb := strings.ToLower(words[0]); {
	case verb == "reload" && !slices.Contains(words, "cancel"), verb == "reboot",
		verb == "request" && len(words) > 2 && words[1] == "system" && findKeyword(words[2], "reboot halt power-off") != "":
		return protocol.ActionTerminate
	case wasConfiguring && len(verb) > len("com") && isAbbreviation(verb, "commit") && derived != protocol.ActionQuery:
		return protocol.ActionCommit | locks
	case wasConfiguring && (verb == "rollback" || verb == "discard" || verb == "abort"):
		return protocol.ActionRollback | locks
	case executed.isUnknown:
		return 0
	case !wasConfiguring && (isConfiguring || findKeyword(verb, "configure edit") != "" && !slices.Contains(words, "commit")):
		return protocol.ActionBegin | locks
	case !wasConfiguring && findKeyword(verb, "exit quit logout") != "":
		return protocol.ActionLogout
	case findKeyword(verb, "write copy") != "" && derived == protocol.ActionQuery: // it replaces the startup configuration
		return protocol.ActionUpdate | protocol.ActionRelative
	case derived != 0:
		return derived
	case findKeyword(verb, "show ping traceroute dir status") != "":
		return protocol.ActionStatus
	case wasConfiguring && findKeyword(verb, "end exit quit edit top up terminal") == "" && !strings.HasPrefix(verb, "exit-"):
		return protocol.ActionUpdate // of a candidate, whose operations belong to the commit
	default:
		return protocol.ActionSession
	}
}

var getPermissionErrorPattern = compileLazily(`(?im)^(?:% ?(?:authorization|permission|access denied)|command authorization failed|` +
	`error: permission denied)`)

// classifyRejection takes the output of a command, and the result of findRejection for it.
func classifyRejection(output string, rejection protocol.Rejection) protocol.ErrorClass {
	switch {
	case rejection == protocol.RejectionNone:
		return protocol.ErrorNone
	case rejection == protocol.RejectionLocked:
		return protocol.ErrorLocked
	case rejection == protocol.RejectionDuplicate:
		return protocol.ErrorDuplicate
	case getSyntaxErrorPattern().MatchString(output):
		return protocol.ErrorInvalidRequest
	case getPermissionErrorPattern().MatchString(output):
		return protocol.ErrorPermission
	default:
		return protocol.ErrorOther
	}
}
