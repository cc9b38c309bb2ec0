package quorum

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/storage/storerpc"
)

// AnnounceWorker tells every store, and succeeds if one has answered.
func (c *Client) AnnounceWorker(ctx context.Context, worker storerpc.Worker) error {
	count, answers := c.callAllMembers(ctx, storerpc.MethodAnnounceWorker, worker)
	var failures []error
	for range count {
		if answer := <-answers; answer.err != nil {
			failures = append(failures, answer.err)
		}
	}
	if len(failures) == count {
		return fmt.Errorf("announce the worker: %w", joinErrors(failures))
	}
	return nil
}

// ListWorkers returns the workers that have announced themselves lately, by address. One may have failed since.
// A store that has just started knows none, so the result is the union of the answers. One answer suffices.
func (c *Client) ListWorkers(ctx context.Context) (workers []storerpc.Worker, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	count, answers := c.callAllMembers(ctx, storerpc.MethodListWorkers, nil)
	var failures []error
	answerCount := 0
	for ; count > 0 && answerCount < 2; count-- {
		var listed []storerpc.Worker
		answer := <-answers
		if answer.err == nil {
			answer.err = json.Unmarshal(answer.payload, &listed)
		}
		if answer.err != nil {
			failures = append(failures, answer.err)
			continue
		}
		workers, answerCount = append(workers, listed...), answerCount+1
		defer time.AfterFunc(hedgeDelay, cancel).Stop()
	}
	if answerCount == 0 {
		return nil, fmt.Errorf("list the workers: %w", joinErrors(failures))
	}
	slices.SortFunc(workers, func(a, b storerpc.Worker) int { return strings.Compare(a.Address, b.Address) })
	return slices.CompactFunc(workers, func(a, b storerpc.Worker) bool { return a.Address == b.Address }), nil
}
