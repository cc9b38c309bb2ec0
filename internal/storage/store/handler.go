package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/stall"
	"reprise/internal/capture/segment"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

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
		finish(&storerpc.Response{}, fmt.Errorf("store is recovering or stopping: %s", context.Cause(e.ctx).Error()))
		return
	}
	defer e.tasks.running.Done()
	entries := joinParts(request.Payload)
	respond = e.auditRequest(caller, request, entries, respond)
	revocationErr := e.checkRevocationsKnown(caller, request.Method) // first, since the revocations may arrive at any time
	isRevoked := e.isRevoked(caller)
	if !isRevoked {
		s.noteAuthority(caller)
	}
	switch {
	case isRevoked:
		finish(&storerpc.Response{}, storerpc.CodeDenied.Errorf("certificate %s of %q is revoked", caller.Serial, caller.Name))
	case !isAuthorized(caller, request, len(entries) > 0):
		finish(&storerpc.Response{}, newDenial(caller))
	case request.Method != storerpc.MethodGetStatus && !e.epoch.isAdmitted.Load():
		finish(&storerpc.Response{}, errors.New("no peer has confirmed that the store's data directory is recent enough"))
	case revocationErr != nil:
		finish(&storerpc.Response{}, revocationErr)
	case caller.Scope != "" && request.Method != storerpc.MethodGetStatus: // must precede the cases of all other methods
		e.tasks.running.Go(func() { e.handleScopedRequest(caller, request, finish) })
	case request.Method == storerpc.MethodAppend:
		e.handleAppend(caller, request, entries, finish)
	case request.Method == storerpc.MethodAppendBatch:
		e.handleAppendBatch(caller, request.GetGroupCount(), entries, finish)
	case request.Method == storerpc.MethodGetStatus:
		response, status := e.newResponse(), e.getStatus()
		if mayFollowChanges(caller.Role) && request.Limit == storerpc.IncludeLineage {
			status.Lineage, status.Contacts = e.getLineage(), e.contacts.cloneFile().Contacts
		}
		if caller.Role == pki.RoleAdmin {
			status.Authority, status.OtherAuthorityUsers = s.describeAuthorities()
		}
		if mayRead(caller.Role) && caller.Scope == "" && s.options.ListLostRuns != nil {
			status.LostRunNames, status.LostRunCount = s.options.ListLostRuns()
		}
		var err error
		response.Payload, err = json.Marshal(status)
		finish(response, err)
	default:
		e.tasks.running.Go(func() {
			response := e.newResponse()
			err := e.handleQuery(caller, request, response)
			finish(response, cmp.Or(e.getIndexError(), err))
		})
	}
}

func joinParts(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

func (e *engine) handleAppend(caller pki.Principal, request *storerpc.Request, entries []byte, finish func(*storerpc.Response, error)) {
	operation, err := parseAppend(request.Key, request.Position, entries)
	if err == nil {
		err = e.checkAppendJoined(operation, request.GetGroupCount())
	}
	if err == nil {
		err = e.checkApproval(caller, operation)
	}
	if err == nil && request.Intent != (object.Key{}) {
		err = e.checkFence(request.Intent, request.Key)
	}
	if err != nil {
		finish(&storerpc.Response{}, err)
		return
	}
	isCaughtUp := e.isCaughtUp()
	e.appendEntries(operation, func(size uint64, err error) {
		if errors.Is(err, storerpc.CodeRemoved) && operation.key.Kind == object.KindTombstone {
			err = nil // it is part of a larger one
		}
		e.requestIfBehind(operation.key, err)
		if isRepair := len(entries) == 0 && request.Position.Size > 0; isRepair && errors.Is(err, storerpc.CodeBehind) {
			err = cmp.Or(e.checkFreeSpace(operation.key.Kind), err) // the caller need not wait for a copy that cannot be made
		}
		var missing []object.Hash
		var assignedCount uint64
		if err == nil && operation.key.Kind == object.KindLink {
			link, _, _, _ := object.DecodeEntry(entries) // empty in a request for a confirmation
			missing, assignedCount = e.assignUploads(operation.key, link.Data, request.Limit)
		}
		response := e.newConfirmation(isCaughtUp)
		response.Size, response.Payload, response.Cursor = size, object.EncodeHashes(missing), assignedCount
		finish(response, err)
	})
}

// newConfirmation must be called after the data is durable: a peer that its view does not
// name yet will find the data when it catches up. wasCaughtUp is the state before the append.
func (e *engine) newConfirmation(wasCaughtUp bool) *storerpc.Response {
	return &storerpc.Response{View: *e.view.Load(), IsCaughtUp: wasCaughtUp}
}

// requestIfBehind has an object fetched from the peers if a writer waits for it.
func (e *engine) requestIfBehind(key object.Key, appendErr error) {
	if errors.Is(appendErr, storerpc.CodeBehind) {
		for _, peer := range e.peers {
			peer.requestObject(key)
		}
	}
}

func (e *engine) handleAppendBatch(caller pki.Principal, groupCount uint64, payload []byte, finish func(*storerpc.Response, error)) {
	appends, err := storerpc.DecodeAppends(payload)
	if err != nil || len(appends) == 0 {
		finish(&storerpc.Response{}, storerpc.CodeInvalid.Errorf("%v", cmp.Or(err, errors.New("batch is empty"))))
		return
	}
	outcomes, isCaughtUp := make([]storerpc.Outcome, len(appends)), e.isCaughtUp()
	var finishedCount atomic.Int64
	startTime := time.Now()
	for index, next := range appends {
		onDurable := func(size uint64, err error) {
			if outcomes[index] = storerpc.NewOutcome(size, err); err != nil {
				e.requestIfBehind(appends[index].Key, err)
				e.metrics.responses[outcomes[index].Code].Inc()
			}
			if finishedCount.Add(1) == int64(len(outcomes)) {
				e.pacer.observeAppend(len(payload), time.Since(startTime))
				response := e.newConfirmation(isCaughtUp)
				response.Payload = storerpc.EncodeOutcomes(outcomes)
				finish(response, nil)
			}
		}
		if next.Key.Kind != object.KindStream || !mayAppend(caller, next.Key, len(next.Entries) > 0) {
			onDurable(0, newDenial(caller))
		} else if operation, err := parseAppend(next.Key, next.From, next.Entries); err != nil {
			onDurable(0, err)
		} else if err := e.checkAppendJoined(operation, groupCount); err != nil {
			onDurable(0, err)
		} else {
			e.appendEntries(operation, onDurable)
		}
	}
}

func (e *engine) handleQuery(caller pki.Principal, request *storerpc.Request, response *storerpc.Response) error {
	switch request.Method {
	case storerpc.MethodRead, storerpc.MethodReadMetadata:
		err := e.readObject(request, response)
		if isAbsence(err) {
			e.attachGroupReport(response)
		} else if caller.Role == pki.RoleStore {
			e.pacer.delayRead(e.ctx, request, len(response.Payload))
		}
		return err
	case storerpc.MethodListRevocations:
		response.Payload, _ = json.Marshal(slices.Sorted(maps.Keys(*e.revocations.Load()))) // cannot fail for strings
		return e.recoveryErr
	case storerpc.MethodApproveRemoval:
		return e.approveRemoval(request, response)
	case storerpc.MethodListQuarantined:
		return e.quarantine.readObjects(func(replica *repository) error { return replica.listObjects(request, response) })
	case storerpc.MethodRestoreQuarantined, storerpc.MethodDiscardQuarantined:
		return e.resolveQuarantined(request, response)
	case storerpc.MethodListUnseenTombstones:
		e.listUnseenTombstones(caller.Name, request, response)
		return nil
	case storerpc.MethodSaveContacts:
		return e.acceptContacts(request)
	case storerpc.MethodFindUnlinked:
		return e.findUnlinked(request, response)
	case storerpc.MethodFindAbsentBlobs:
		return cmp.Or(e.recoveryErr, e.findAbsentBlobs(request, response))
	case storerpc.MethodGetStreamAges:
		return e.getStreamAges(request, response)
	case storerpc.MethodFindRevocation:
		issuance := string(joinParts(request.Payload))
		if e.isRevoked(pki.Principal{Serial: request.Key.Name, Issuance: issuance, Authority: request.Run}) {
			return nil
		}
		return newAbsenceError(request.Key, response)
	case storerpc.MethodReadAuditLog:
		return e.readAuditLog(request, response)
	case storerpc.MethodSearchRuns:
		return e.searchRuns(request, response)
	case storerpc.MethodSearchStarts:
		return e.searchStarts(request, response)
	case storerpc.MethodRenewLease, storerpc.MethodListLeases, storerpc.MethodRetireLeases:
		return e.serveLeases(caller, request, response)
	case storerpc.MethodAnnounceWorker, storerpc.MethodListWorkers:
		return e.store.workers.serveRequest(caller.Name, request, response)
	case storerpc.MethodListChangedRuns:
		e.listChangedRuns(request, response)
		return e.recoveryErr
	case storerpc.MethodList, storerpc.MethodListRuns, storerpc.MethodFindRemoved:
		if err := cmp.Or(e.recoveryErr, e.applyPending(e.unappliedTombstones)); err != nil {
			return err
		}
		if request.Method == storerpc.MethodFindRemoved {
			return e.findRemoved(request, response)
		}
		e.contacts.waitForCopies()
		defer e.attachGroupReport(response)
		return e.listObjects(request, response)
	case storerpc.MethodListChanges:
		if caller.Role == pki.RoleStore && !slices.Contains(response.View.Peers[:], request.Incarnation) {
			for _, peer := range e.peers {
				peer.identifyWakeup.notify()
			}
			return nil
		}
		e.listChanges(e.translateCursor(request, response), response)
		return e.recoveryErr
	default:
		return storerpc.CodeInvalid.Errorf("unknown method %d", request.Method)
	}
}

func (e *engine) searchRuns(request *storerpc.Request, response *storerpc.Response) (err error) {
	if e.options.SearchRuns == nil {
		return errors.New("this store has no index of the runs")
	}
	ctx, cancel := stall.WithTimeout(e.ctx, queueTimeout)
	defer cancel()
	if response.Payload, err = e.options.SearchRuns(ctx, joinParts(request.Payload)); err == nil {
		e.metrics.searches.Inc()
	}
	return err
}

func (e *engine) serveLeases(caller pki.Principal, request *storerpc.Request, response *storerpc.Response) (err error) {
	if e.options.ServeLeases == nil {
		return storerpc.CodeInvalid.Errorf("this store has no table of leases")
	}
	response.Payload, err = e.options.ServeLeases(caller.Name, request.Method, joinParts(request.Payload))
	return err
}

func (e *engine) getStatus() storerpc.Status {
	isJoining, report, histories := e.checkJoined(0) != nil, e.getGroupReport(), e.getHistories()
	isWritable := e.ctx.Err() == nil && !isJoining && e.checkFreeSpace(object.KindStream) == nil
	availableBytes := e.getAvailableBytes(e.getTemporaryBytes())
	derivedSpace := e.getDerivedSpace(float64(availableBytes))
	var diskError string
	if err := e.store.diskProbe.getError(); err != nil {
		diskError = err.Error()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail for this clock
	return storerpc.Status{
		Name: e.options.Name, Incarnation: e.incarnation, IsCaughtUp: e.isCaughtUp(), IsWritable: isWritable,
		ObjectCount: e.objectCount, DamagedCount: e.damagedCount, StoredBytes: e.storedBytes, MonotonicTime: now.Nano(),
		Epoch: e.epoch.number.Load(), Histories: histories, WallTime: time.Now().UnixNano(), Retention: e.options.Retention, IsJoining: isJoining, GroupReport: report,
		MinRetention: e.options.MinRetention, Growth: e.growth.getGrowth(time.Now(), e.storedBytes, availableBytes),
		SegmentVersion: segment.TemplatedVersion, FailureRulesHash: e.options.FailureRulesHash,
		DiskError: diskError, CopyWarning: e.store.copyWarning, DerivedSpace: derivedSpace,
		HasQuarantine: e.quarantine.isPresent.Load(), QuarantinedBytes: e.quarantine.storedBytes.Load(),
		IsBelowHalfCapacity: e.isBelowHalfCapacity(e.storedBytes),
	}
}
