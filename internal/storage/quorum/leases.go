package quorum

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/base/stall"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/storerpc"
)

// memberAnswer is the result of one request of callAllMembers.
type memberAnswer struct {
	group   *group
	payload []byte
	err     error
}

// callAllMembers sends a JSON payload to each store that may be read, and returns their number and their answers.
func (c *Client) callAllMembers(ctx context.Context, method storerpc.Method, payload any) (int, <-chan memberAnswer) {
	encoded, _ := json.Marshal(payload) // the types of package lease cannot fail
	groups := c.getGroups()
	answers := make(chan memberAnswer, len(groups)*GroupSize)
	for _, group := range groups {
		for _, member := range group.members {
			go func() {
				answer := memberAnswer{group: group}
				response, err := c.callMember(ctx, member, &storerpc.Request{Method: method, Payload: [][]byte{encoded}})
				if answer.err = member.wrapError(err); err == nil {
					answer.payload = response.Payload
				}
				answers <- answer
			}()
		}
	}
	return cap(answers), answers
}

// RenewLease returns nil once two stores of some group have confirmed. The requests to the others go on until ctx ends.
// The error matches ErrConflict if another agent holds the lease.
func (c *Client) RenewLease(ctx context.Context, renewal lease.Renewal) error {
	if err := c.changeLeases(ctx, storerpc.MethodRenewLease, renewal); err != nil {
		return fmt.Errorf("renew the lease: %w", err)
	}
	return nil
}

// RetireHost ends the leases of a silent or stopped host that will not return, and returns them as they were.
func (c *Client) RetireHost(ctx context.Context, host string) (lease.Set, error) {
	retired := c.ListLeases(ctx)
	if retired.KnownSince.IsZero() {
		return retired, fmt.Errorf("list the leases: %w", ErrNoQuorum)
	}
	maps.DeleteFunc(retired.Leases, func(_ string, known lease.Lease) bool {
		isSilent := known.IsStopped() || known.IsPending() && known.Silence >= lease.SilenceTimeout
		return known.Host != host || !isSilent
	})
	if len(retired.Leases) == 0 {
		return retired, fmt.Errorf("no silent or stopped host is named %q; 'reprise ls' names them", host)
	}
	return retired, c.changeLeases(ctx, storerpc.MethodRetireLeases, retired)
}

// changeLeases returns nil once two stores of some group have confirmed.
func (c *Client) changeLeases(ctx context.Context, method storerpc.Method, payload any) error {
	count, answers := c.callAllMembers(ctx, method, payload)
	confirmationCounts, failures := map[*group]int{}, []error{ErrNoQuorum}
	for range count {
		switch answer := <-answers; {
		case errors.Is(answer.err, ErrConflict):
			return answer.err
		case answer.err != nil:
			failures = append(failures, answer.err)
		default:
			if confirmationCounts[answer.group]++; confirmationCounts[answer.group] == 2 {
				return nil
			}
		}
	}
	return joinErrors(failures)
}

// collectLeases returns the answers until two of one group have arrived, or all of them if needsAll is set.
func (c *Client) collectLeases(ctx context.Context, keys []string, needsAll bool) (sets []lease.Set, hasQuorum bool) {
	ctx, cancel := stall.WithTimeout(ctx, c.timeout/silenceDivisor)
	defer cancel()
	count, answers := c.callAllMembers(ctx, storerpc.MethodListLeases, keys)
	answerCounts := map[*group]int{}
	for ; count > 0 && (needsAll || !hasQuorum); count-- {
		var set lease.Set
		if answer := <-answers; answer.err == nil && json.Unmarshal(answer.payload, &set) == nil {
			sets, answerCounts[answer.group] = append(sets, set), answerCounts[answer.group]+1
			hasQuorum = hasQuorum || answerCounts[answer.group] == 2
		}
	}
	return sets, hasQuorum
}

func mergeLeaseSets(sets []lease.Set) (merged lease.Set) {
	for _, set := range sets {
		merged.Merge(set)
	}
	return merged
}

// FetchLeases is the function that lease.Table.Run needs.
func (c *Client) FetchLeases(ctx context.Context, keys []string) lease.Set {
	sets, _ := c.collectLeases(ctx, keys, true)
	return mergeLeaseSets(sets)
}

// ListLeases returns a set with the leases of the hosts that are not in order. It is the zero Set unless two stores of
// a group answer, which those of release 0.4.0 do not.
func (c *Client) ListLeases(ctx context.Context) lease.Set {
	sets, hasQuorum := c.collectLeases(ctx, nil, false)
	merged := mergeLeaseSets(sets)
	// A store that omits a lease may have a later renewal.
	if hasQuorum && slices.ContainsFunc(sets, func(set lease.Set) bool { return len(set.Leases) < len(merged.Leases) }) {
		sets, hasQuorum = c.collectLeases(ctx, merged.ListKeys(), false)
		merged.Merge(mergeLeaseSets(sets))
	}
	if !hasQuorum {
		return lease.Set{}
	}
	return merged
}
