package store

import (
	"slices"
	"strings"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// writableKinds lists what each role may append.
var writableKinds = map[pki.Role][]object.Kind{
	pki.RoleAgent:  {object.KindStream, object.KindBlob, object.KindLink},
	pki.RoleReader: {object.KindRecord, object.KindDerived, object.KindBlob, object.KindLink, object.KindPin},
	pki.RoleStore: {object.KindStream, object.KindRecord, object.KindDerived, object.KindBlob, object.KindLink, object.KindPin,
		object.KindExpiry, object.KindTombstone, object.KindGroupList},
	pki.RoleAdmin: {object.KindStream, object.KindRecord, object.KindDerived, object.KindBlob, object.KindLink,
		object.KindPin, object.KindExpiry, object.KindRevocation, object.KindTombstone, object.KindGroupList},
	pki.RoleWorker: {object.KindRecord, object.KindDerived, object.KindBlob, object.KindLink},
}

// publishedPrefixes begin the names of the packs, indexes and windows that stores publish. Commands show
// those in place of the saved events, and cannot check them, so a reader must not write them.
var publishedPrefixes = map[object.Kind][]string{object.KindRecord: {"pack", "derived"}, object.KindDerived: {"window"}}

func isPublished(key object.Key) bool {
	return slices.ContainsFunc(publishedPrefixes[key.Kind], func(prefix string) bool { return strings.HasPrefix(key.Name, prefix) })
}

// workerPrefixes begin the only records and derived objects that a worker needs, to seal a run and to save its checkpoints.
var workerPrefixes = map[object.Kind][]string{object.KindRecord: {"seal", "loss", "repack"}, object.KindDerived: {"scan", "memory"}}

func isNeededByWorker(key object.Key) bool {
	prefixes, isRestricted := workerPrefixes[key.Kind]
	return !isRestricted || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key.Name, prefix) })
}

func mayRead(role pki.Role) bool {
	_, isKnown := writableKinds[role]
	return isKnown && role != pki.RoleAgent
}

// mayFollowChanges is true for a peer and for the writer of a backup.
func mayFollowChanges(role pki.Role) bool { return role == pki.RoleStore || role == pki.RoleAdmin }

func mayAppend(caller pki.Principal, key object.Key, hasEntries bool) bool {
	if caller.Role == pki.RoleAgent && storerpc.IsWitness(key) {
		return strings.HasPrefix(key.Name, storerpc.WitnessPrefix+storerpc.GetOwnerPrefix(caller.Name))
	}
	if caller.Role == pki.RoleAgent && key.Kind != object.KindBlob && !strings.HasPrefix(key.Name, storerpc.GetOwnerPrefix(caller.Name)) {
		return false
	}
	if caller.Role == pki.RoleReader && hasEntries && isPublished(key) {
		return false
	}
	if caller.Role == pki.RoleWorker && hasEntries && !isNeededByWorker(key) {
		return false
	}
	// An append without entries only asks for a confirmation, as a repair does.
	return slices.Contains(writableKinds[caller.Role], key.Kind) || (mayRead(caller.Role) && !hasEntries)
}

func isAuthorized(caller pki.Principal, request *storerpc.Request, hasEntries bool) bool {
	switch request.Method {
	case storerpc.MethodGetStatus, storerpc.MethodFindRevocation, storerpc.MethodAppendBatch: // a batch is checked by element
		_, isKnown := writableKinds[caller.Role]
		return isKnown
	case storerpc.MethodAppend:
		// An agent that has the spool of another certificate asks whether a stream that the spool names is removed.
		isRemovalCheck := caller.Role == pki.RoleAgent && request.Key.Kind == object.KindStream && !hasEntries && request.Position == object.Position{}
		return isRemovalCheck || mayAppend(caller, request.Key, hasEntries)
	case storerpc.MethodRenewLease:
		return caller.Role == pki.RoleAgent
	case storerpc.MethodAnnounceWorker:
		return caller.Role == pki.RoleWorker
	case storerpc.MethodListChanges:
		return mayFollowChanges(caller.Role)
	case storerpc.MethodFindUnlinked, storerpc.MethodApproveRemoval, storerpc.MethodListRevocations, storerpc.MethodListUnseenTombstones, storerpc.MethodSaveContacts:
		return caller.Role == pki.RoleStore
	case storerpc.MethodRestoreQuarantined, storerpc.MethodDiscardQuarantined, storerpc.MethodReadAuditLog,
		storerpc.MethodRetireLeases:
		return caller.Role == pki.RoleAdmin
	default:
		return mayRead(caller.Role)
	}
}

func newDenial(caller pki.Principal) error {
	return storerpc.CodeDenied.Errorf("role %q of %q does not allow this operation", caller.Role, caller.Name)
}

func (e *engine) isRevoked(holder pki.Principal) bool {
	saved, loaded := *e.savedRevocations.Load(), *e.store.loadedRevocations.Load()
	isListed := func(id string) bool { return saved.Includes(id) || loaded.Includes(id) }
	return isListed(holder.Serial) || isListed(holder.Issuance) || isListed(holder.Authority)
}
