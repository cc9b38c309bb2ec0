package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/object"
	"reprise/internal/pki"
	"reprise/internal/storerpc"
)

// writableKinds lists what each role may append.
var writableKinds = map[pki.Role][]object.Kind{
	pki.RoleAgent:  {object.KindStream, object.KindBlob, object.KindLink},
	pki.RoleReader: {object.KindRecord, object.KindDerived, object.KindBlob, object.KindLink, object.KindPin},
	pki.RoleStore: {object.KindStream, object.KindRecord, object.KindDerived, object.KindBlob, object.KindLink, object.KindPin,
		object.KindExpiry, object.KindTombstone},
	pki.RoleAdmin: {object.KindStream, object.KindRecord, object.KindDerived, object.KindBlob, object.KindLink,
		object.KindPin, object.KindExpiry, object.KindRevocation, object.KindTombstone},
	pki.RoleWorker: {},
}

func isAuthorized(caller pki.Principal, request *storerpc.Request, hasEntries bool) bool {
	role := caller.Role
	kinds, isKnown := writableKinds[role]
	mayRead := isKnown && role != pki.RoleAgent
	switch request.Method {
	case storerpc.MethodGetStatus, storerpc.MethodFindRevocation:
		return isKnown
	case storerpc.MethodAppend:
		if key := request.Key; role == pki.RoleAgent && key.Kind != object.KindBlob && !strings.HasPrefix(key.Name, storerpc.GetOwnerPrefix(caller.Name)) {
			return false
		}
		// An append without entries only asks for a confirmation, as a repair does.
		return slices.Contains(kinds, request.Key.Kind) || (mayRead && !hasEntries)
	case storerpc.MethodListChanges:
		return role == pki.RoleStore
	default:
		return mayRead
	}
}

// HandleRequest serves one request and calls respond exactly once, possibly
// later. Appends take effect in the order of the calls.
func (s *Store) HandleRequest(caller pki.Principal, request *storerpc.Request, respond func(*storerpc.Response)) {
	finish := func(response *storerpc.Response, err error) {
		response.SetError(err)
		s.metrics.responses[response.Code].Inc()
		respond(response)
	}
	e := s.engine.Load()
	if !e.tasks.begin() {
		finish(&storerpc.Response{}, errors.New("store is recovering or stopping"))
		return
	}
	defer e.tasks.running.Done()
	entries := joinParts(request.Payload)
	switch {
	case e.isRevoked(caller.Serial):
		finish(&storerpc.Response{}, storerpc.CodeDenied.Errorf("certificate %s of %q is revoked", caller.Serial, caller.Name))
	case !isAuthorized(caller, request, len(entries) > 0):
		finish(&storerpc.Response{}, storerpc.CodeDenied.Errorf("role %q of %q does not allow this operation", caller.Role, caller.Name))
	case request.Method == storerpc.MethodAppend:
		e.handleAppend(request, entries, finish)
	case request.Method == storerpc.MethodGetStatus:
		response := e.newResponse()
		var err error
		response.Payload, err = json.Marshal(e.getStatus())
		finish(response, err)
	default:
		e.tasks.running.Go(func() {
			response := e.newResponse()
			finish(response, e.handleQuery(request, response))
		})
	}
}

func joinParts(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

func (e *engine) handleAppend(request *storerpc.Request, entries []byte, finish func(*storerpc.Response, error)) {
	operation, err := parseAppend(request.Key, request.Position, entries)
	if err != nil {
		finish(&storerpc.Response{}, err)
		return
	}
	e.appendEntries(operation, func(size uint64, err error) {
		if errors.Is(err, storerpc.CodeRemoved) && operation.key.Kind == object.KindTombstone {
			err = nil // it is part of a larger one
		}
		var missing []object.Hash
		if err == nil && operation.key.Kind == object.KindLink {
			link, _, _, _ := object.DecodeEntry(entries) // empty in a request for a confirmation
			missing = e.getMissingBlobs(link.Data)
		}
		// The view is taken last: a peer that it does not name yet will find the data when it catches up.
		response := e.newResponse()
		response.Size, response.Payload = size, object.EncodeHashes(missing)
		if errors.Is(err, storerpc.CodeBehind) {
			for _, peer := range e.peers {
				peer.requestObject(operation.key)
			}
		}
		finish(response, err)
	})
}

func (e *engine) handleQuery(request *storerpc.Request, response *storerpc.Response) error {
	switch request.Method {
	case storerpc.MethodRead, storerpc.MethodReadMetadata:
		return e.readObject(request, response)
	case storerpc.MethodFindRevocation:
		if e.isRevoked(request.Key.Name) {
			return nil
		}
		return newAbsenceError(request.Key, response)
	case storerpc.MethodList, storerpc.MethodFindRemoved:
		if err := cmp.Or(e.recoveryErr, e.applyPendingTombstones()); err != nil {
			return err
		}
		if request.Method == storerpc.MethodFindRemoved {
			return e.findRemoved(request, response)
		}
		e.listObjects(request, response)
		return nil
	case storerpc.MethodListChanges:
		if !slices.Contains(response.View.Peers[:], request.Incarnation) {
			for _, peer := range e.peers {
				peer.identifyWakeup.notify()
			}
			return nil
		}
		e.listChanges(request.Cursor, response)
		return e.recoveryErr
	default:
		return storerpc.CodeInvalid.Errorf("unknown method %d", request.Method)
	}
}

func (e *engine) isRevoked(serial string) bool {
	return (*e.revocations.Load())[serial] || slices.Contains(*e.revokedSerials.Load(), serial)
}

func (e *engine) getStatus() storerpc.Status {
	isWritable := e.ctx.Err() == nil && e.checkFreeSpace(object.KindStream) == nil
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail for this clock
	return storerpc.Status{
		Name: e.options.Name, Incarnation: e.view.Load().Own, IsCaughtUp: e.isCaughtUp(), IsWritable: isWritable,
		ObjectCount: e.objectCount, DamagedCount: e.damagedCount, StoredBytes: e.storedBytes, MonotonicTime: now.Nano(),
	}
}
