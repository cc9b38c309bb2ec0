package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// isPermanent reports whether a store would refuse the same request again.
func isPermanent(err error) bool {
	return errors.Is(err, ErrConflict) || errors.Is(err, ErrDenied) || errors.Is(err, storerpc.CodeInvalid)
}

// isRefusal reports whether a store will refuse the same request until another object arrives or is removed.
func isRefusal(err error) bool {
	return errors.Is(err, storerpc.CodeFull) || errors.Is(err, storerpc.CodeFenced)
}

// PutRecord saves an immutable record of at most object.MaxDataSize bytes.
// Repeating it is harmless; other data under the same name is ErrConflict.
// A name that has several writers must therefore determine its data.
func (c *Client) PutRecord(ctx context.Context, run, name string, data []byte) error {
	key := object.Key{Run: run, Kind: object.KindRecord, Name: name}
	if err := (object.Entry{Data: data}).Validate(); err != nil {
		return fmt.Errorf("save %s: %w", key, err)
	}
	return c.putInGroupWithRoom(ctx, key, c.newEntryWriter(data, object.Key{}))
}

// putEntry saves an object that consists of one entry.
func (c *Client) putEntry(ctx context.Context, group *group, key object.Key, data []byte) error {
	if err := (object.Entry{Data: data}).Validate(); err != nil {
		return fmt.Errorf("save %s: %w", key, err)
	}
	return c.putObject(ctx, group, key, c.newEntryWriter(data, object.Key{}))
}

// newEntryWriter writes data as one entry. intent is the storerpc.Request.Intent, or zero.
func (c *Client) newEntryWriter(data []byte, intent object.Key) writeFunc {
	encoded, _ := object.EncodeEntry(Position{}, object.Entry{Data: data, IsFinal: true})
	return func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
		request := newAppendRequest(key, Position{}, encoded)
		request.Intent = intent
		return c.callMember(ctx, member, request)
	}
}

func newAppendRequest(key object.Key, from Position, entries ...[]byte) *storerpc.Request {
	return &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Position: from, Payload: entries}
}

// writeFunc makes an object durable on one store and returns its confirmation. It is idempotent.
type writeFunc func(context.Context, *member, object.Key) (*storerpc.Response, error)

// putObject saves an object in the first generation of key that is not removed.
func (c *Client) putObject(ctx context.Context, group *group, key object.Key, write writeFunc) error {
	if err := key.Validate(); err != nil {
		return err
	}
	for ; ; key.Generation++ {
		if err := c.writeToQuorum(ctx, group, key, group.delaySpare(key, write)); !errors.Is(err, ErrRemoved) {
			return err
		}
	}
}

// tally holds the latest outcome of a write on each store of a group.
type tally struct {
	views    [GroupSize]storerpc.View
	failures [GroupSize]error
}

func (t *tally) hasQuorum(isQuorum func(first, second storerpc.View) bool) bool {
	return isQuorum(t.views[0], t.views[1]) || isQuorum(t.views[0], t.views[2]) || isQuorum(t.views[1], t.views[2])
}

func (t *tally) countFailures(matches func(error) bool) int {
	count := 0
	for _, err := range t.failures {
		if err != nil && matches(err) {
			count++
		}
	}
	return count
}

func (t *tally) countConfirmations() int {
	count := 0
	for _, view := range t.views {
		if view.Own != 0 {
			count++
		}
	}
	return count
}

// writeToQuorum repeats write on each store until two confirmations form a
// quorum. It gives up one timeout after the first moment at which two stores
// have answered without one, so a long upload that progresses is not cut off.
func (c *Client) writeToQuorum(ctx context.Context, group *group, key object.Key, write writeFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := stall.NewTimer(c.timeout, func() { cancel(stall.TimeoutError(c.timeout)) })
	defer timer.Stop()
	type outcome struct {
		index    int
		response *storerpc.Response
		err      error
	}
	outcomes := make(chan outcome, GroupSize)
	var isRunning, hasAnswered [GroupSize]bool
	var delays [GroupSize]time.Duration
	startAttempt := func(index int) {
		delay := delays[index]
		isRunning[index], delays[index] = true, retry.GetNextDelay(delay)
		go func() {
			if time.Sleep(delay); delay == 0 || ctx.Err() == nil {
				response, err := write(ctx, group.members[index], key)
				outcomes <- outcome{index, response, err}
			}
		}()
	}
	var results tally
	var sizes [GroupSize]uint64
	for {
		for index := range GroupSize {
			// Confirmations that do not match each other are renewed: a view was stale.
			needsAttempt := results.views[index].Own == 0 || results.countConfirmations() >= 2
			if needsAttempt && !isRunning[index] && !isPermanent(results.failures[index]) {
				startAttempt(index)
			}
		}
		select {
		case <-ctx.Done():
			return newQuorumError(key, append(results.failures[:], stall.GetError(ctx)))
		case next := <-outcomes:
			if isSecond := hasAnswered[(next.index+1)%GroupSize] != hasAnswered[(next.index+2)%GroupSize]; isSecond && !hasAnswered[next.index] {
				timer.Reset()
			}
			if errors.Is(next.err, storerpc.CodeBehind) && next.response != nil && next.response.Size > sizes[next.index] { // it is fetching from a peer
				sizes[next.index] = next.response.Size
				timer.Reset()
			}
			isRunning[next.index], hasAnswered[next.index] = false, true
			results.failures[next.index] = group.members[next.index].wrapError(next.err)
			results.views[next.index] = storerpc.View{}
			if next.err == nil {
				results.views[next.index] = next.response.View
			}
			if _, isSourceError := errors.AsType[sourceError](next.err); isSourceError || errors.Is(next.err, ErrRemoved) {
				return next.err
			}
		}
		if results.hasQuorum(c.isQuorum) {
			return nil
		}
		if results.countFailures(isPermanent) >= 2 {
			return fmt.Errorf("save %s: %w", key, joinErrors(results.failures[:]))
		}
		if results.countFailures(isRefusal) == GroupSize {
			return newQuorumError(key, results.failures[:])
		}
	}
}

func newQuorumError(key object.Key, failures []error) error {
	return fmt.Errorf("save %s: %w: %w", key, ErrNoQuorum, joinErrors(failures))
}
