package store

// A certificate with a pki.Scope gets only what Options.Visibility shows it. Each method needs a rule in scopeRules,
// and one without a rule refuses such a caller. A rule passes on only the request fields that it has checked.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// Visibility decides which data is within a scope. It may send requests to this store.
type Visibility interface {
	// FindListedEnds returns up to where each of objects may be read, which is the zero Position for a hidden one.
	// areRunsNamed says that the caller has named their runs.
	FindListedEnds(
		ctx context.Context, scope pki.Scope, objects []object.Info, areRunsNamed bool,
	) ([]object.Position, error)
	// FindRunEnds is FindListedEnds for objects of one run. isHidden says that the run has scripts outside the scope.
	// If neededSize is not 0, an earlier decision stands if it covers that much of each object.
	FindRunEnds(
		ctx context.Context, scope pki.Scope, objects []object.Info, neededSize uint64,
	) (ends []object.Position, isHidden bool, err error)
	// IsRunVisible reports whether all scripts of a run were within the scope a moment ago.
	IsRunVisible(ctx context.Context, scope pki.Scope, run string) (bool, error)
	// IsBlobVisible reports whether a blob belongs to run, which is visible, or is a manifest within the scope.
	IsBlobVisible(ctx context.Context, scope pki.Scope, hash object.Hash, run string) (bool, error)
	// IsWritable reports whether such an object may be saved in a visible run.
	IsWritable(key object.Key) bool
	// SearchRuns and SearchStarts replace those of Options.
	SearchRuns(ctx context.Context, scope pki.Scope, query []byte) ([]byte, error)
	SearchStarts(ctx context.Context, scope pki.Scope, query []byte) ([]byte, error)
}

// scopedCall is one request of a caller with a scope.
type scopedCall struct {
	*engine
	ctx        context.Context
	visibility Visibility
	caller     pki.Principal
	request    storerpc.Request
	response   *storerpc.Response
}

// scopeRules lacks MethodGetStatus, which HandleRequest answers.
var scopeRules = map[storerpc.Method]func(*scopedCall) error{
	storerpc.MethodAppend:        (*scopedCall).appendToVisibleRun,
	storerpc.MethodRead:          (*scopedCall).readVisibleObject,
	storerpc.MethodReadMetadata:  (*scopedCall).readVisibleObject,
	storerpc.MethodList:          (*scopedCall).listVisibleObjects,
	storerpc.MethodListRuns:      (*scopedCall).listVisibleObjects,
	storerpc.MethodGetStreamAges: (*scopedCall).getVisibleStreamAges,
	storerpc.MethodSearchRuns:    func(c *scopedCall) error { return c.runSearch(c.visibility.SearchRuns) },
	storerpc.MethodSearchStarts:  func(c *scopedCall) error { return c.runSearch(c.visibility.SearchStarts) },
	// These say only whether something exists whose hash the caller knows. A false answer would be sealed as a loss.
	storerpc.MethodFindRevocation:  (*scopedCall).answerUnfiltered,
	storerpc.MethodFindRemoved:     (*scopedCall).answerUnfiltered,
	storerpc.MethodFindAbsentBlobs: (*scopedCall).answerUnfiltered,
	// A script of any lost host could have joined a visible run, whose manifest therefore names the host.
	storerpc.MethodListLeases: (*scopedCall).answerUnfiltered,
}

func (e *engine) handleScopedRequest(
	caller pki.Principal, request *storerpc.Request, finish func(*storerpc.Response, error),
) {
	ctx, cancel := stall.WithTimeout(e.ctx, queueTimeout)
	defer cancel()
	call := &scopedCall{e, ctx, e.options.Visibility, caller, *request, e.newResponse()}
	if rule := scopeRules[request.Method]; rule == nil || call.visibility == nil {
		finish(&storerpc.Response{}, call.newDenial("this operation"))
	} else if err := rule(call); err != nil && call.response == nil {
		finish(&storerpc.Response{}, err)
	} else {
		finish(call.response, cmp.Or(e.getIndexError(), err))
	}
}

// newDenial discards the response.
func (c *scopedCall) newDenial(subject string) error {
	c.response = nil
	return storerpc.CodeDenied.Errorf("the certificate of %q is limited to %s, which excludes %s",
		c.caller.Name, c.caller.Scope, subject)
}

// newUndecidedError discards the response. The cause may name a hidden run, and its code must not pass for an answer.
func (c *scopedCall) newUndecidedError(cause error) error {
	c.response = nil
	c.logger.Warn("cannot check the limits of a certificate", "caller", c.caller.Name, "error", cause)
	return storerpc.CodeUnavailable.Errorf(
		"the store cannot check the limits of the certificate; that needs a quorum of every group within %v", queueTimeout)
}

func (c *scopedCall) answerUnfiltered() error { return c.handleQuery(c.caller, &c.request, c.response) }

func (c *scopedCall) runSearch(search func(context.Context, pki.Scope, []byte) ([]byte, error)) (err error) {
	if c.response.Payload, err = search(c.ctx, c.caller.Scope, joinParts(c.request.Payload)); err != nil {
		return c.newUndecidedError(err)
	}
	return nil
}

func (c *scopedCall) checkRunVisible(run string) error {
	if run == "" {
		return c.newDenial("this operation")
	}
	if isVisible, err := c.visibility.IsRunVisible(c.ctx, c.caller.Scope, run); err != nil {
		return c.newUndecidedError(err)
	} else if !isVisible {
		return c.newDenial(describeRun(run))
	}
	return nil
}

func (c *scopedCall) getVisibleStreamAges() error {
	return cmp.Or(c.answerUnfiltered(), c.checkRunVisible(c.request.Run))
}

// appendToVisibleRun also accepts a blob, which is no part of a run until it is linked.
func (c *scopedCall) appendToVisibleRun() (err error) {
	key, entries := c.request.Key, joinParts(c.request.Payload)
	if key.Kind != object.KindBlob {
		if len(entries) > 0 && !c.visibility.IsWritable(key) {
			return c.newDenial("saving such a " + key.Kind.String())
		} else if err := c.checkRunVisible(key.Run); err != nil {
			return err
		}
	}
	done := make(chan struct{})
	c.handleAppend(c.caller, &c.request, entries, func(response *storerpc.Response, appendErr error) {
		c.response, err = response, appendErr
		close(done)
	})
	<-done
	return err
}

// listVisibleObjects skips pages without a visible object, since a client continues after the last one that it has got.
func (c *scopedCall) listVisibleObjects() error {
	requested := c.request
	c.request = storerpc.Request{
		Method: requested.Method, Key: requested.Key, Cursor: requested.Cursor, Run: requested.Run,
		Prefixes: requested.Prefixes,
	}
	if requested.Method == storerpc.MethodListRuns {
		c.request.Run, c.request.Payload = "", requested.Payload
	} else if requested.Limit == storerpc.ListOneKind {
		c.request.Limit = requested.Limit
	}
	for {
		c.response.HasMore = false
		err := c.answerUnfiltered()
		page := c.response.Objects
		if c.response.Objects = nil; err != nil || len(page) == 0 {
			return err
		}
		ends, err := c.findListedEnds(page)
		if err != nil {
			return err
		}
		for index, listed := range page {
			if listed.Position = ends[index]; listed.Size > 0 {
				c.response.Objects = append(c.response.Objects, listed)
			}
		}
		if len(c.response.Objects) > 0 || !c.response.HasMore {
			return nil
		}
		c.request.Key = page[len(page)-1].Key
	}
}

// findListedEnds refuses the listing of one hidden run, which would otherwise seem not to exist.
func (c *scopedCall) findListedEnds(page []storerpc.Listed) (ends []object.Position, err error) {
	objects, isHidden := make([]object.Info, len(page)), false
	for index := range page {
		objects[index] = page[index].Info
	}
	if c.request.Run == "" {
		ends, err = c.visibility.FindListedEnds(c.ctx, c.caller.Scope, objects, c.request.Method == storerpc.MethodListRuns)
	} else {
		var neededSize uint64
		if c.request.Limit == storerpc.ListOneKind { // a poll
			neededSize = math.MaxUint64
		}
		ends, isHidden, err = c.visibility.FindRunEnds(c.ctx, c.caller.Scope, objects, neededSize)
	}
	if err != nil {
		return nil, c.newUndecidedError(err)
	} else if isHidden {
		return nil, c.newDenial(describeRun(c.request.Run))
	}
	return ends, nil
}

// readVisibleObject reports an absent object truthfully, and never a hidden one as absent.
func (c *scopedCall) readVisibleObject() error {
	key, ranges := c.request.Key, joinParts(c.request.Payload)
	c.request = storerpc.Request{
		Method: c.request.Method, Key: key, Position: c.request.Position, Limit: c.request.Limit, Run: c.request.Run,
	}
	file, end := c.resolveGeneration(key)
	var err error
	switch {
	case key.Kind == object.KindGroupList || key.Kind == object.KindRevocation || file == nil:
	case key.Kind == object.KindBlob:
		err = c.checkBlobVisible()
	case key.Run == "":
		return c.newDenial("this operation")
	case key.Kind == object.KindDerived && len(ranges) > 0:
		c.request.Payload = [][]byte{ranges}
		err = c.checkRangesVisible(ranges)
	default:
		var ends []object.Position
		if ends, err = c.findVisibleEnds([]object.Info{{Key: file.key, Position: end}}); err == nil {
			end = ends[0]
		}
	}
	if err != nil {
		return err
	}
	if err = c.readFile(file, end, &c.request, c.response); isAbsence(err) {
		c.attachGroupReport(c.response)
	}
	return err
}

func (c *scopedCall) checkBlobVisible() error {
	hash, err := object.ParseHash(c.request.Key.Name)
	if err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	if isVisible, err := c.visibility.IsBlobVisible(c.ctx, c.caller.Scope, hash, c.request.Run); err != nil {
		return c.newUndecidedError(err)
	} else if !isVisible {
		return c.newDenial("this recording or content")
	}
	return nil
}

// checkRangesVisible refuses a range of an object that this store lacks too: it could arrive before the read.
// The client then reads each object by itself.
func (c *scopedCall) checkRangesVisible(encoded []byte) error {
	ranges, err := storerpc.DecodeRanges(encoded)
	if err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	var objects []object.Info
	for _, selected := range slices.CompactFunc(ranges, func(a, b storerpc.Range) bool { return a.Name == b.Name }) {
		key := object.Key{Run: c.request.Key.Run, Kind: object.KindDerived, Name: selected.Name}
		file, end := c.resolveGeneration(key)
		if file == nil {
			return storerpc.CodeBehind.Errorf("%s is not on this store", key)
		}
		objects = append(objects, object.Info{Key: file.key, Position: end})
	}
	_, err = c.findVisibleEnds(objects)
	return err
}

// findVisibleEnds needs no new decision for a stream that has grown, until the caller reaches the new part.
func (c *scopedCall) findVisibleEnds(objects []object.Info) ([]object.Position, error) {
	ends, _, err := c.visibility.FindRunEnds(c.ctx, c.caller.Scope, objects, c.request.Position.Size+1)
	if err != nil {
		return nil, c.newUndecidedError(err)
	} else if slices.ContainsFunc(ends, func(end object.Position) bool { return end.Size == 0 }) {
		return nil, c.newDenial("this part of " + describeRun(objects[0].Run))
	}
	return ends, nil
}

func describeRun(name string) string { return "run " + strconv.Quote(name) }
