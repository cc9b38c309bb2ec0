package store

// A certificate with a pki.Scope gets only what Options.Visibility shows it. A method that this file does not name is refused.

import (
	"context"
	"slices"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// Visibility decides which objects are within a scope. It may send requests to this store.
type Visibility interface {
	// FindVisibleEnds returns up to where each of objects may be read, which is the zero Position for a hidden one. They are sorted.
	FindVisibleEnds(ctx context.Context, scope pki.Scope, objects []object.Info) ([]object.Position, error)
	// IsBlobVisible reports whether a blob belongs to one of runs that is visible, or is the manifest of a visible one.
	IsBlobVisible(ctx context.Context, scope pki.Scope, hash object.Hash, runs []string) (bool, error)
	// MayWrite reports whether an object of a run may be saved.
	MayWrite(ctx context.Context, scope pki.Scope, key object.Key) (bool, error)
}

func newScopeDenial(caller pki.Principal) error {
	return storerpc.CodeDenied.Errorf("the certificate of %q is limited to %s", caller.Name, caller.Scope)
}

// isPublicRequest reports whether the answer has nothing that was recorded.
func isPublicRequest(request *storerpc.Request) bool {
	publicMethods := []storerpc.Method{storerpc.MethodGetStatus, storerpc.MethodFindRevocation, storerpc.MethodFindRemoved}
	isPublicKind := request.Key.Kind == object.KindGroupList || request.Key.Kind == object.KindRevocation
	return slices.Contains(publicMethods, request.Method) || request.Method == storerpc.MethodRead && isPublicKind
}

// getRequestedRun returns "" for a request that concerns no run or many.
func getRequestedRun(request *storerpc.Request) string {
	if request.Run != "" || request.Method == storerpc.MethodList || request.Method == storerpc.MethodListRuns {
		return request.Run // the Key of a listing is its cursor
	}
	return request.Key.Run
}

// checkScopedAppend delays only the connection of a caller with a scope.
func (e *engine) checkScopedAppend(caller pki.Principal, key object.Key, hasEntries bool) error {
	if caller.Scope == "" || !hasEntries || key.Kind == object.KindBlob {
		return nil
	}
	if e.options.Visibility != nil {
		ctx, cancel := stall.WithTimeout(e.ctx, queueTimeout)
		defer cancel()
		if mayWrite, err := e.options.Visibility.MayWrite(ctx, caller.Scope, key); mayWrite || err != nil {
			return hideCode(err)
		}
	}
	return newScopeDenial(caller)
}

// hideCode keeps the failure of a check from passing for an answer, such as that the object is absent.
func hideCode(err error) error {
	if err == nil {
		return nil
	}
	return storerpc.CodeUnavailable.Errorf("the store cannot tell whether the certificate's limits include this; it needs a quorum for that")
}

func (e *engine) handleScopedQuery(caller pki.Principal, request *storerpc.Request, response *storerpc.Response) error {
	if caller.Scope == "" || isPublicRequest(request) {
		return e.handleQuery(caller, request, response)
	} else if e.options.Visibility == nil {
		return newScopeDenial(caller)
	}
	ctx, cancel := stall.WithTimeout(e.ctx, queueTimeout)
	defer cancel()
	switch request.Method {
	case storerpc.MethodList, storerpc.MethodListRuns:
		return e.listVisibleObjects(ctx, caller, *request, response)
	case storerpc.MethodRead, storerpc.MethodReadMetadata:
		if request.Key.Kind == object.KindBlob {
			return e.readVisibleBlob(ctx, caller, request, response)
		}
		return e.readVisiblePart(ctx, caller, *request, response)
	case storerpc.MethodGetStreamAges:
		if err := e.checkScopedAppend(caller, object.Key{Run: request.Run, Kind: object.KindPin}, true); err != nil {
			return err
		}
		return e.handleQuery(caller, request, response)
	case storerpc.MethodSearchStarts: // Options.SearchStarts applies the scope
		return e.handleQuery(caller, request, response)
	default:
		return newScopeDenial(caller)
	}
}

// listVisibleObjects skips pages without a visible object, since a client continues after the last one that it has got.
func (e *engine) listVisibleObjects(ctx context.Context, caller pki.Principal, request storerpc.Request, response *storerpc.Response) error {
	for {
		response.HasMore = false
		err := e.handleQuery(caller, &request, response)
		page := response.Objects
		if response.Objects = nil; err != nil || len(page) == 0 {
			return err
		}
		infos := make([]object.Info, len(page))
		for index := range page {
			infos[index] = page[index].Info
		}
		ends, err := e.options.Visibility.FindVisibleEnds(ctx, caller.Scope, infos)
		if err != nil {
			return hideCode(err)
		}
		for index, listed := range page {
			if listed.Position = ends[index]; listed.Size > 0 {
				response.Objects = append(response.Objects, listed)
			}
		}
		if len(response.Objects) > 0 || !response.HasMore {
			return nil
		}
		request.Key = page[len(page)-1].Key
	}
}

func (e *engine) readVisibleBlob(ctx context.Context, caller pki.Principal, request *storerpc.Request, response *storerpc.Response) error {
	hash, hashErr := object.ParseHash(request.Key.Name)
	runs, err := storerpc.DecodeRunNames(joinParts(request.Payload))
	if hashErr != nil || err != nil || len(runs) > storerpc.MaxBlobOwnerCount {
		return storerpc.CodeInvalid.Errorf("the hash or the runs of a blob are malformed")
	}
	if isVisible, err := e.options.Visibility.IsBlobVisible(ctx, caller.Scope, hash, runs); err != nil {
		return hideCode(err)
	} else if isVisible {
		return e.handleQuery(caller, request, response)
	}
	e.attachGroupReport(response)
	return newAbsenceError(request.Key, response)
}

func (e *engine) readVisiblePart(ctx context.Context, caller pki.Principal, request storerpc.Request, response *storerpc.Response) error {
	file, end := e.resolveGeneration(request.Key)
	if file == nil {
		e.attachGroupReport(response)
		return newAbsenceError(request.Key, response)
	}
	// A stream that has grown needs no new decision until the caller reaches the new part.
	end.Size = min(end.Size, request.Position.Size+1)
	ends, err := e.options.Visibility.FindVisibleEnds(ctx, caller.Scope, []object.Info{{Key: file.key, Position: end}})
	switch request.Key = file.key; {
	case err != nil:
		return hideCode(err)
	case ends[0].Size == 0:
		return newScopeDenial(caller)
	case file.key.Kind == object.KindStream && request.Position.Size >= ends[0].Size:
		return storerpc.CodeBehind.Errorf("%s has %d entries here", request.Key, ends[0].Length)
	case file.key.Kind == object.KindStream:
		request.Limit = min(request.Limit, ends[0].Size-request.Position.Size)
	}
	return e.handleQuery(caller, &request, response)
}
