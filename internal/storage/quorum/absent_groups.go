package quorum

// A command that only reads goes on without a group that does not answer. Its listings are then not verified, and name that group.
// Every other client fails instead, as do the listings on which Pin, Expire and Remove rely.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/storage/storerpc"
)

const (
	// silenceDivisor gives the part of the client's timeout in which two stores of a slow group must answer a status request.
	silenceDivisor = 3
	// silenceCheckDelay is how long after the first group's listing another group counts as slow.
	silenceCheckDelay = 100 * time.Millisecond
)

var errSilent = errors.New("it did not answer a status request")

// AllowAbsentGroups returns a client whose listings omit the groups that do not answer, if another does. It shares the connections.
func (c *Client) AllowAbsentGroups() *Client {
	tolerant := *c
	tolerant.allowsAbsentGroups = true
	return &tolerant
}

// GetAbsentGroups returns the sorted names of the groups that the latest listing has omitted.
func (c *Client) GetAbsentGroups() []string {
	return *cmp.Or(c.groupSet.absentNames.Load(), new([]string))
}

// DescribeAbsentGroups returns a clause such as `group "a" may hold data and does not answer`.
func DescribeAbsentGroups(names []string) string {
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, strconv.Quote(name))
	}
	if len(quoted) == 1 {
		return fmt.Sprintf("group %s may hold data and does not answer", quoted[0])
	}
	return fmt.Sprintf("groups %s may hold data and do not answer", strings.Join(quoted, " and "))
}

// removeAbsentGroups returns the answers that have listings, and the sorted names of the other groups.
func removeAbsentGroups(answers []groupAnswer) (answered []groupAnswer, absentNames []string) {
	for _, answer := range answers {
		if len(answer.listings) > 0 {
			answered = append(answered, answer)
		} else {
			absentNames = append(absentNames, answer.group.name)
		}
	}
	slices.Sort(absentNames)
	return answered, absentNames
}

// listUnlessSilent is listGroup, but once otherAnswered is closed it stops waiting for a group that is frozen or cut off.
// A listing that is only large goes on.
func (c *Client) listUnlessSilent(
	ctx context.Context, g *group, request listRequest, otherAnswered <-chan struct{},
) ([]listing, bool, error) {
	listingContext, cancel := c.cancelIfSilent(ctx, g, otherAnswered)
	defer cancel(nil)
	listings, isVerified, err := c.listGroup(listingContext, g, request)
	if ctx.Err() == nil && (isVerified || err != nil && listingContext.Err() == nil) {
		g.setAbsent(!isVerified)
	}
	return listings, isVerified, err
}

// cancelIfSilent returns a context that ends once started is closed and g has turned out to be frozen or cut off.
func (c *Client) cancelIfSilent(
	parent context.Context, g *group, started <-chan struct{},
) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		select {
		case <-ctx.Done():
			return
		case <-started:
		}
		absenceTime := g.absenceTime.Load()
		wasAbsent := absenceTime != nil && time.Since(*absenceTime) < c.timeout // a command then waits only once
		if !wasAbsent && retry.SleepFor(ctx, silenceCheckDelay) != nil {
			return
		}
		probed := g.probes.DoChan("", func() (any, error) { return nil, c.probeGroup(g) })
		if wasAbsent || (<-probed).Err != nil {
			cancel(errSilent)
		}
	}()
	return ctx, cancel
}

// limitWaitForGroup is cancelIfSilent for a request that has a fallback, if another group may serve that.
func (c *Client) limitWaitForGroup(parent context.Context, g *group) (context.Context, context.CancelCauseFunc) {
	if !c.allowsAbsentGroups || len(c.getGroups()) == 1 {
		return context.WithCancelCause(parent)
	}
	started := make(chan struct{})
	close(started)
	return c.cancelIfSilent(parent, g, started)
}

func (g *group) setAbsent(isAbsent bool) {
	if isAbsent {
		g.absenceTime.Store(new(time.Now()))
	} else {
		g.absenceTime.Store(nil)
	}
}

// probeGroup returns errSilent unless two stores of g answer, and calls setAbsent accordingly.
func (c *Client) probeGroup(g *group) error {
	ctx, cancel := stall.WithTimeout(context.Background(), c.timeout/silenceDivisor)
	defer cancel()
	results := make(chan bool, GroupSize)
	for _, member := range g.members {
		go func() {
			_, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodGetStatus})
			results <- err == nil
		}()
	}
	counts := map[bool]int{}
	for max(counts[true], counts[false]) < 2 {
		counts[<-results]++
	}
	if g.setAbsent(counts[true] < 2); counts[true] < 2 {
		return errSilent
	}
	return nil
}
