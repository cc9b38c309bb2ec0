package store

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// auditInterval is the time within which a repeated access is not logged again, and for which the use of an authority is remembered.
const auditInterval = 10 * time.Minute

// auditor logs what people and workers do with recordings.
type auditor struct {
	mutex     sync.Mutex
	isLogged  map[auditEvent]bool
	clearTime time.Time
	// lastUses maps a holderKey to the authorityUse of its last request. It has all holders, since the store's own authority may change.
	lastUses sync.Map
}

type authorityUse struct {
	authority string
	time      time.Time
}

type auditEvent struct{ serial, action, run string }

type holderKey struct {
	role pki.Role
	name string
}

func (a *auditor) logAccess(logger *slog.Logger, caller pki.Principal, action, run string) {
	a.mutex.Lock()
	if time.Since(a.clearTime) > auditInterval {
		a.isLogged, a.clearTime = map[auditEvent]bool{}, time.Now()
	}
	event := auditEvent{caller.Serial, action, run}
	isRepeated := a.isLogged[event]
	a.isLogged[event] = true
	a.mutex.Unlock()
	if !isRepeated {
		writeAuditLine(logger, caller, action, run)
	}
}

func writeAuditLine(logger *slog.Logger, caller pki.Principal, action, run string, attributes ...any) {
	logger.With(attributes...).Info("audit", "action", action, "run", run, "caller", caller.Name, "caller_role", caller.Role, "serial", caller.Serial)
}

// auditRequest precedes a request that the caller's role allows.
func (e *engine) auditRequest(caller pki.Principal, request *storerpc.Request) {
	e.store.noteAuthority(caller)
	if caller.Role == pki.RoleAgent || caller.Role == pki.RoleStore {
		return
	}
	switch run := getRequestedRun(request); {
	case isPublicRequest(request):
	case request.Method == storerpc.MethodAppend:
		if request.Key.Kind == object.KindTombstone {
			e.auditRemoval(caller, joinParts(request.Payload))
		}
	case request.Method == storerpc.MethodDiscardQuarantined:
		writeAuditLine(e.logger, caller, "discard_quarantined", "")
	case run != "":
		e.store.auditor.logAccess(e.logger, caller, "read", run)
	case request.Key.Kind == object.KindBlob:
		e.store.auditor.logAccess(e.logger, caller, "read_blobs", "")
	default:
		e.store.auditor.logAccess(e.logger, caller, "search", "")
	}
}

func (e *engine) auditRemoval(caller pki.Principal, entries []byte) {
	entry, _, _, err := object.DecodeEntry(entries)
	if err != nil {
		return // so does the append
	}
	objectCounts := map[string]map[string]int{}
	removals, _ := object.DecodeRemovals(entry.Data) // likewise
	for _, removal := range removals {
		if file, _ := e.findByFingerprint(removal.Fingerprint); file != nil {
			if objectCounts[file.key.Run] == nil {
				objectCounts[file.key.Run] = map[string]int{}
			}
			objectCounts[file.key.Run][file.key.Kind.String()]++
		}
	}
	for _, run := range slices.Sorted(maps.Keys(objectCounts)) {
		writeAuditLine(e.logger, caller, "remove", run, "objects", objectCounts[run])
	}
}

func (s *Store) getAuthority() string {
	if s.options.Identity == nil {
		return ""
	}
	return s.options.Identity.GetCurrentPrincipal().Authority
}

func (s *Store) noteAuthority(caller pki.Principal) {
	key := holderKey{caller.Role, caller.Name}
	value, _ := s.auditor.lastUses.Load(key)
	if last, _ := value.(authorityUse); last.authority != caller.Authority || time.Since(last.time) > time.Second {
		s.auditor.lastUses.Store(key, authorityUse{caller.Authority, time.Now()})
	}
}

func (s *Store) listOtherAuthorityUsers() (holders []string) {
	const maxHolderCount = 32
	ownAuthority := s.getAuthority()
	s.auditor.lastUses.Range(func(key, value any) bool {
		holder, _ := key.(holderKey)
		if last, _ := value.(authorityUse); last.authority != ownAuthority && time.Since(last.time) < auditInterval {
			holders = append(holders, string(holder.role)+" "+holder.name)
		}
		return len(holders) < maxHolderCount
	})
	return holders
}
