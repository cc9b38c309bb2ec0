package snmp

import (
	"github.com/gosnmp/gosnmp"

	"reprise/internal/analysis/protocol"
)

func classifyRequest(request *gosnmp.SnmpPacket) protocol.Action {
	if request == nil {
		return 0
	}
	switch request.PDUType {
	case gosnmp.GetRequest, gosnmp.GetNextRequest, gosnmp.GetBulkRequest:
		return protocol.ActionQuery
	case gosnmp.SetRequest:
		return protocol.ActionUpdate
	case gosnmp.Trap, gosnmp.SNMPv2Trap, gosnmp.InformRequest:
		return protocol.ActionPublish
	default:
		return 0
	}
}

// classifyResponse maps the error-status of RFC 3416.
func classifyResponse(response *gosnmp.SnmpPacket) protocol.ErrorClass {
	if response == nil {
		return protocol.ErrorNone
	}
	switch response.Error {
	case gosnmp.NoError:
		return protocol.ErrorNone
	case gosnmp.NoSuchName, gosnmp.NoCreation:
		return protocol.ErrorNotFound
	case gosnmp.BadValue, gosnmp.WrongType, gosnmp.WrongLength, gosnmp.WrongEncoding, gosnmp.WrongValue:
		return protocol.ErrorInvalidRequest
	case gosnmp.NoAccess, gosnmp.AuthorizationError, gosnmp.NotWritable, gosnmp.ReadOnly:
		return protocol.ErrorPermission
	case gosnmp.InconsistentValue, gosnmp.InconsistentName:
		return protocol.ErrorConflict
	case gosnmp.ResourceUnavailable:
		return protocol.ErrorResources
	case gosnmp.GenErr, gosnmp.CommitFailed, gosnmp.UndoFailed:
		return protocol.ErrorInternal
	default:
		return protocol.ErrorOther
	}
}
