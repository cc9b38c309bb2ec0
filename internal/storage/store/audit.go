package store

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/audit"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// unauditedMethods return nothing that was recorded, so only their denials are logged. Any other query is logged.
var unauditedMethods = []storerpc.Method{
	storerpc.MethodGetStatus, storerpc.MethodFindRevocation, storerpc.MethodFindRemoved, storerpc.MethodFindAbsentBlobs,
	storerpc.MethodGetStreamAges, storerpc.MethodListLeases, storerpc.MethodReadAuditLog, storerpc.MethodAnnounceWorker,
	storerpc.MethodListWorkers,
}

// auditRequest returns a function that logs the outcome of a request of a user or worker, and then calls respond.
func (e *engine) auditRequest(
	caller pki.Principal, request *storerpc.Request, entries []byte, respond func(*storerpc.Response),
) func(*storerpc.Response) {
	log := e.options.AuditLog
	if log == nil || caller.Role == pki.RoleAgent || caller.Role == pki.RoleStore {
		return respond
	}
	var removedCounts map[string]map[string]int
	if request.Method == storerpc.MethodAppend && request.Key.Kind == object.KindTombstone {
		if caller.Role != pki.RoleAdmin { // a reader's command tries to remove its own pins and checkpoints
			return respond
		}
		removedCounts = e.countRemovedObjects(entries)
	}
	action, run := classifyRequest(request)
	return func(response *storerpc.Response) {
		event := audit.Event{Action: action, Run: run, Caller: caller.Name, Role: string(caller.Role), Serial: caller.Serial}
		isEmptyListing := request.Method == storerpc.MethodList && len(response.Objects) == 0
		switch {
		case response.Code == storerpc.CodeDenied:
			event.Action = audit.ActionDenied
			log.AddEvent(event)
		case response.Code != storerpc.CodeOK || isEmptyListing:
		case removedCounts != nil:
			for _, run := range slices.Sorted(maps.Keys(removedCounts)) {
				event.Action, event.Run, event.ObjectCounts = audit.ActionRemove, run, removedCounts[run]
				log.AddEvent(event)
			}
		case action != "":
			log.AddEvent(event)
		}
		respond(response)
	}
}

// classifyRequest returns no action for a request that is logged only if it is denied.
func classifyRequest(request *storerpc.Request) (_ audit.Action, run string) {
	if slices.Contains(unauditedMethods, request.Method) {
		return "", request.Run
	}
	switch request.Method {
	case storerpc.MethodAppend, storerpc.MethodAppendBatch:
		return "", request.Key.Run
	case storerpc.MethodRestoreQuarantined:
		return "", request.Run
	case storerpc.MethodDiscardQuarantined:
		return audit.ActionDiscard, request.Run
	case storerpc.MethodRead, storerpc.MethodReadMetadata:
		if request.Key.Kind == object.KindBlob {
			return audit.ActionReadContent, request.Run
		} else if request.Key.Run == "" {
			return "", ""
		}
		return audit.ActionRead, request.Key.Run
	case storerpc.MethodList: // its Key is a cursor
		run = request.Run
	case storerpc.MethodListRuns:
	default:
		run = cmp.Or(request.Run, request.Key.Run)
	}
	if run == "" {
		return audit.ActionSearch, ""
	}
	return audit.ActionRead, run
}

// countRemovedObjects returns, by run and kind, the number of objects here that the entry of a tombstone names.
func (e *engine) countRemovedObjects(entries []byte) map[string]map[string]int {
	counts := map[string]map[string]int{}
	entry, _, _, _ := object.DecodeEntry(entries) // the append reports what is malformed
	removals, _ := object.DecodeRemovals(entry.Data)
	for _, removal := range removals {
		if file, _ := e.findByFingerprint(removal.Fingerprint); file != nil && file.key.Kind != object.KindExpiry {
			if counts[file.key.Run] == nil {
				counts[file.key.Run] = map[string]int{}
			}
			counts[file.key.Run][file.key.Kind.String()]++
		}
	}
	return counts
}

// readAuditLog serves MethodReadAuditLog.
func (e *engine) readAuditLog(request *storerpc.Request, response *storerpc.Response) error {
	var query audit.Query
	if err := json.Unmarshal(joinParts(request.Payload), &query); err != nil {
		return storerpc.CodeInvalid.Errorf("query of the audit log: %v", err)
	} else if e.options.AuditLog == nil {
		return storerpc.CodeInvalid.Errorf("this store has no audit log")
	}
	page, err := e.options.AuditLog.ReadPage(query)
	if err == nil {
		response.Payload, err = json.Marshal(page)
	}
	return err
}
