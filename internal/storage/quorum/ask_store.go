package quorum

// These calls serve an index that each group keeps of its own runs.

import (
	"context"
	"slices"
	"sync"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// ForGroupOfStore returns a client whose ReadChangedRuns reads only the group of the named store, and whose listings
// omit the groups that do not answer. It shares the connections.
func (c *Client) ForGroupOfStore(storeName string) *Client {
	restricted := c.AllowAbsentGroups()
	restricted.ownStoreName = storeName
	return restricted
}

// isOwnGroup is true for all groups unless the client is a result of ForGroupOfStore.
func (c *Client) isOwnGroup(g *group) bool {
	return c.ownStoreName == "" ||
		slices.ContainsFunc(g.members[:], func(store *member) bool { return store.name == c.ownStoreName })
}

// IsInOwnGroup reports whether listed is in the group of the store that was passed to ForGroupOfStore.
func (c *Client) IsInOwnGroup(listed Object) bool { return c.isOwnGroup(listed.group) }

// AskStore returns the payload of the named store's answer to request.
func (c *Client) AskStore(ctx context.Context, storeName string, request storerpc.Request) ([]byte, error) {
	member, err := c.findMember(storeName)
	if err != nil {
		return nil, err
	}
	response, err := c.callMember(ctx, member, &request)
	if err != nil {
		return nil, member.wrapError(err)
	}
	return response.Payload, nil
}

// AskEachGroup returns the first answer to request in each group. isComplete is false if some group has given none.
func (c *Client) AskEachGroup(ctx context.Context, request storerpc.Request) (payloads [][]byte, isComplete bool) {
	var discovery, calls sync.WaitGroup
	statusRequest := newStatusRequest()
	statusRequest.allowsAbsentGroups = true
	discovery.Go(func() { _, _ = c.listGroups(ctx, statusRequest) }) // a call fails too
	var mutex sync.Mutex
	askedCount := 0
	for range 2 {
		for _, g := range c.getGroups()[askedCount:] {
			askedCount++
			calls.Go(func() {
				if payload, err := c.askAnyStore(ctx, g, request); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					payloads = append(payloads, payload)
				}
			})
		}
		discovery.Wait()
	}
	calls.Wait()
	return payloads, len(payloads) == askedCount
}

// askAnyStore asks the next store of g when one fails or is slow. After two failures the third gets disputeTimeout.
func (c *Client) askAnyStore(ctx context.Context, g *group, request storerpc.Request) ([]byte, error) {
	ctx, cancel := c.limitWaitForGroup(ctx, g)
	defer cancel(nil)
	type outcome struct {
		response *storerpc.Response
		err      error
	}
	members, outcomes := c.getReadMembers(g, object.Key{}), make(chan outcome, GroupSize)
	var failures []error
	for startedCount := 0; len(failures) < len(members); {
		if startedCount < len(members) {
			go func(member *member) {
				response, err := c.callMember(ctx, member, new(request))
				outcomes <- outcome{response, member.wrapError(err)}
			}(members[startedCount])
			startedCount++
		}
		delay := hedgeDelay
		if len(failures) == 2 {
			delay = c.disputeTimeout
		}
		select {
		case <-time.After(delay):
			if len(failures) == 2 {
				return nil, joinErrors(failures)
			}
		case next := <-outcomes:
			if next.err == nil {
				return next.response.Payload, nil
			}
			failures = append(failures, next.err)
		}
	}
	return nil, joinErrors(failures)
}
