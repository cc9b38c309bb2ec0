package netconf

import (
	"strings"

	"reprise/internal/analysis/protocol"
)

func classifyMethod(method *element) protocol.Action {
	if strings.HasPrefix(method.name, "get") {
		return protocol.ActionQuery
	}
	if method.name == "validate" || method.findChild("check").name != "" || method.findChild("test-option").text == "test-only" {
		return protocol.ActionStatus
	}
	switch strings.TrimSuffix(method.name, "-configuration") {
	case "lock":
		return protocol.ActionLock
	case "unlock":
		return protocol.ActionUnlock
	case "edit-config", "load", "copy-config":
		return protocol.DeriveAction(listChanges(method))
	case "delete-config":
		return protocol.ActionDelete
	case "commit":
		return protocol.ActionCommit
	case "discard-changes", "cancel-commit":
		return protocol.ActionRollback
	case "create-subscription":
		return protocol.ActionSubscribe
	case "close-session":
		return protocol.ActionLogout
	case "kill-session", "request-reboot":
		return protocol.ActionTerminate
	default:
		return 0
	}
}

// classifyFailure maps the error-tag of an rpc-error (RFC 6241, appendix A). failure may be nil.
func classifyFailure(failure *element) protocol.ErrorClass {
	if failure == nil {
		return protocol.ErrorNone
	}
	if getRejection(failure) == protocol.RejectionLocked {
		return protocol.ErrorLocked
	}
	switch failure.findChild("error-tag").text {
	case "data-exists":
		return protocol.ErrorDuplicate
	case "data-missing":
		return protocol.ErrorNotFound
	case "access-denied":
		return protocol.ErrorPermission
	case "resource-denied":
		return protocol.ErrorResources
	case "invalid-value", "missing-attribute", "bad-attribute", "unknown-attribute",
		"missing-element", "bad-element", "unknown-element", "unknown-namespace", "operation-not-supported", "malformed-message":
		return protocol.ErrorInvalidRequest
	default:
		return protocol.ErrorOther
	}
}
