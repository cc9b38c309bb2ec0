package quorum

// A group receives data only after the groups that were in use have saved a list that names it, and it
// has saved one that names them (package membership). A verified answer of a group includes each list that it
// has saved. So a client that starts with any group in use, and asks each one that an answer names, has asked
// every group that held data when it began.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/storerpc"
)

// groupAnswer is the result of listGroup.
type groupAnswer struct {
	group      *group
	listings   []listing // empty after an error
	isVerified bool
	err        error
}

// AbsentGroup is a group that may hold data, and of which too few caught-up stores have answered.
type AbsentGroup struct {
	Name  string
	Cause error
}

func (g AbsentGroup) Error() string {
	return fmt.Sprintf("group %q may hold data and does not answer: %v", g.Name, g.Cause)
}

func (g AbsentGroup) Unwrap() []error { return []error{ErrGroupAbsent, g.Cause} }

// DescribeAbsentGroups returns a clause such as `group "a" does not answer`.
func DescribeAbsentGroups(groups []AbsentGroup) string {
	var names []string
	for _, group := range groups {
		names = append(names, strconv.Quote(group.Name))
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) == 1 {
		return "group " + names[0] + " does not answer"
	}
	return "groups " + strings.Join(names, " and ") + " do not answer"
}

var errUnverified = fmt.Errorf("%w: two caught-up stores or all three must answer", ErrNoQuorum)

// listAbsentGroups returns the groups whose answers are not verified, unless the fleet has no other.
func listAbsentGroups(answers []groupAnswer) (absent []AbsentGroup) {
	for _, answer := range answers {
		if !answer.isVerified && len(answers) > 1 {
			absent = append(absent, AbsentGroup{answer.group.name, cmp.Or(answer.err, errUnverified)})
		}
	}
	return absent
}

// newStatusRequest returns a listing that has no objects, and that any role may request.
func newStatusRequest() listRequest {
	return listRequest{Request: storerpc.Request{Method: storerpc.MethodGetStatus}}
}

// listGroups sends request to every group, also to those that only the answers name. It fails if none answers, or if one
// denies the request.
func (c *Client) listGroups(ctx context.Context, request listRequest) (answers []groupAnswer, err error) {
	c.groupSet.repeatAfterRemoval(func() { answers, err = c.listGroupsOnce(ctx, request) })
	return answers, err
}

func (c *Client) listGroupsOnce(ctx context.Context, request listRequest) (answers []groupAnswer, err error) {
	var listings []listing
	groups := c.getGroups()
	if request.onlyGroup != nil {
		groups = []*group{request.onlyGroup}
	}
	for len(answers) < len(groups) {
		for _, answer := range c.listConcurrently(ctx, groups[len(answers):], request) {
			if answer.err != nil {
				answer.err = c.addOrigin(answer.err, answer.group, listings)
			}
			answers, listings = append(answers, answer), append(listings, answer.listings...)
		}
		if request.onlyGroup == nil {
			groups = c.addReportedGroups(groups, listings)
		}
	}
	answers = slices.DeleteFunc(answers, func(answer groupAnswer) bool { return answer.group.isRemoved.Load() && request.onlyGroup == nil })
	if err := checkAnswers(ctx, answers); err != nil {
		return nil, err
	}
	c.noteFormerGroups(listings)
	return answers, nil
}

// listConcurrently stops waiting for a group that is silent, or that the answer of another reports as removed.
func (c *Client) listConcurrently(ctx context.Context, groups []*group, request listRequest) []groupAnswer {
	answers, contexts, cancels := make([]groupAnswer, len(groups)),
		make([]context.Context, len(groups)), make([]context.CancelFunc, len(groups))
	for index := range groups {
		contexts[index], cancels[index] = context.WithCancel(ctx)
	}
	_ = parallel.RunWithLimit(context.Background(), len(groups), len(groups), func(_ context.Context, index int) error {
		defer cancels[index]()
		answer, ctx := &answers[index], contexts[index]
		answer.group = groups[index]
		if !request.needsAllGroups {
			var cancel context.CancelFunc
			ctx, cancel = c.cancelIfSilent(ctx, answer.group)
			defer cancel()
		}
		if answer.listings, answer.isVerified, answer.err = c.listGroup(ctx, answer.group, request); answer.err == nil {
			c.groupSet.markExisting(answer.group)
		}
		c.addReportedGroups(nil, answer.listings)
		for otherIndex, other := range groups {
			if other.isRemoved.Load() {
				cancels[otherIndex]()
			}
		}
		return nil
	})
	return answers
}

// checkAnswers returns nil if answers can stand for a listing, which may lack groups.
func checkAnswers(ctx context.Context, answers []groupAnswer) error {
	var failures []error
	for _, answer := range answers {
		if answer.err != nil && len(answers) > 1 {
			failures = append(failures, AbsentGroup{answer.group.name, answer.err})
		} else if answer.err != nil {
			failures = append(failures, answer.err)
		}
	}
	if err := joinErrors(failures); len(failures) == len(answers) || errors.Is(err, ErrDenied) || ctx.Err() != nil {
		return err
	}
	return nil
}

func (c *Client) noteFormerGroups(listings []listing) {
	var names []string
	for _, answer := range listings {
		for _, former := range answer.report.FormerGroups {
			if !slices.Contains(names, former.Name) && !slices.ContainsFunc(c.GetGroups(), former.IsSameGroup) {
				names = append(names, former.Name)
			}
		}
	}
	c.groupSet.formerNames.Store(&names)
}

// GetFormerGroupNames returns the groups that the latest listing did not ask, and that a store knew before its group lost all disks.
// They are not waited for, because a fleet that was set up again looks the same.
func (c *Client) GetFormerGroupNames() []string {
	return *cmp.Or(c.groupSet.formerNames.Load(), new([]string))
}

// addOrigin adds to the error of a group which store's file names it, if nothing else does.
func (c *Client) addOrigin(err error, failed *group, listings []listing) error {
	for _, answer := range listings {
		if !slices.Contains(c.getGroups(), failed) &&
			slices.ContainsFunc(answer.report.ConfiguredGroups, failed.definition.Load().IsSameGroup) {
			return fmt.Errorf("it is in the configuration of store %s: %w", answer.member.name, err)
		}
	}
	return err
}

// addReportedGroups appends to groups the others that listings name.
func (c *Client) addReportedGroups(groups []*group, listings []listing) []*group {
	for _, answer := range listings {
		for _, reported := range c.groupSet.learnGroups(answer.report.ListGroups()) {
			if !slices.Contains(groups, reported) && !reported.isRemoved.Load() {
				groups = append(groups, reported)
			}
		}
	}
	return groups
}

// decodeReport returns the group report in a response of member. It fails if the response cannot speak for asked.
func decodeReport(asked *group, member *member, response *storerpc.Response) (storerpc.GroupReport, error) {
	report, err := storerpc.DecodeGroupReport(response.Payload)
	if err != nil {
		return report, err
	}
	member.noteSite(report.Site)
	if report.GroupError != "" {
		return report, fmt.Errorf("read the group list: %s", report.GroupError)
	}
	if own, isFound := storerpc.FindGroupOfStore(report.ConfiguredGroups, member.name); isFound && !own.IsSameGroup(*asked.definition.Load()) {
		return report, fmt.Errorf("its group has the stores %v, expected %v", own.Stores, asked.definition.Load().Stores)
	}
	return report, nil
}

// HasAllGroups reports whether a listing would be verified now. Like one, it sets the result of GetAbsentGroups.
func (c *Client) HasAllGroups(ctx context.Context) bool {
	answers, err := c.listGroups(ctx, newStatusRequest())
	c.groupSet.absentGroups.Store(new(listAbsentGroups(answers)))
	return err == nil && !slices.ContainsFunc(answers, func(answer groupAnswer) bool { return !answer.isVerified })
}

// MeasureGroups returns about the number of objects in all groups that answer, and whether one of failed has a quorum.
func (c *Client) MeasureGroups(ctx context.Context, failed []AbsentGroup) (objectCount int, hasQuorum bool) {
	groups := c.getGroups()
	c.visitConcurrently(ctx, groups, func(ctx context.Context, g *group) error {
		c.refreshState(ctx, g)
		return nil
	})
	for _, group := range groups {
		objectCount += max(group.members[0].getStatus().objectCount,
			group.members[1].getStatus().objectCount, group.members[2].getStatus().objectCount)
		counts := group.countStates(time.Time{})
		hasFailed := slices.ContainsFunc(failed, func(absent AbsentGroup) bool { return absent.Name == group.name })
		hasQuorum = hasQuorum || hasFailed && counts[stateWritable]+counts[stateFull] >= 2
	}
	return objectCount, hasQuorum
}

// RefreshGroups returns nil once the client knows every group that held data at the call.
func (c *Client) RefreshGroups(ctx context.Context) error {
	_, _, err := c.FetchGroupList(ctx)
	return err
}

// FetchGroupList returns the union of all saved lists and of the groups in the files of the client and
// of the stores. Each of those groups has given a verified answer, so a mistake in a file is never in
// the result. isReplicated is set if each store that answered holds all of it.
func (c *Client) FetchGroupList(ctx context.Context) (list storerpc.GroupList, isReplicated bool, err error) {
	request := newStatusRequest()
	request.needsAllGroups = true
	answers, err := c.listGroups(ctx, request)
	if err != nil {
		return list, false, err
	}
	return mergeGroupLists(answers, nil)
}

func mergeGroupLists(answers []groupAnswer, lostNames []string) (list storerpc.GroupList, isReplicated bool, err error) {
	var listings []listing
	for _, answer := range answers {
		if !answer.isVerified && !slices.Contains(lostNames, answer.group.name) {
			return list, false, AbsentGroup{answer.group.name, cmp.Or(answer.err, errUnverified)}
		}
		listings = append(listings, answer.listings...)
	}
	for _, answer := range listings {
		list = list.Merge(answer.report.SavedGroups)
	}
	for _, answer := range answers {
		if definition := *answer.group.definition.Load(); list.FindGroup(definition).Revision == 0 {
			definition.Revision = 1
			list = list.Merge(storerpc.GroupList{Groups: []Group{definition}})
		}
	}
	return list, !slices.ContainsFunc(listings, func(answer listing) bool { return !answer.report.SavedGroups.Includes(list) }), nil
}

// SaveGroupList saves list in the group of the named store and in each other one that is not removed. It goes on after a failure.
func (c *Client) SaveGroupList(ctx context.Context, list storerpc.GroupList, firstStoreName string) error {
	// The client must not act on the state of a group before that is saved.
	definitions := slices.Clone(list.Groups)
	for index := range definitions {
		definitions[index].IsActive, definitions[index].IsDraining, definitions[index].IsRemoved = false, false, false
	}
	groups := c.groupSet.learnGroups(definitions)
	first := slices.IndexFunc(definitions, func(definition Group) bool { return definition.HasStore(firstStoreName) })
	data := list.Encode()
	var failures []error
	for _, group := range rotateGroups(groups, groups[max(first, 0)]) {
		if index := slices.Index(groups, group); list.Groups[index].IsRemoved && index != first {
			continue
		}
		err := c.putEntry(ctx, group, storerpc.GetGroupListKey(data), data)
		if err != nil {
			failures = append(failures, fmt.Errorf("group %q: %w", group.name, err))
		}
	}
	return joinErrors(failures)
}

// ListRevocations returns the serials that two stores of some group report as revoked: one compromised
// store must not exclude the others. It also returns an error if two stores of a group do not answer.
func (c *Client) ListRevocations(ctx context.Context) (serials []string, err error) {
	for _, group := range c.getGroups() {
		var reported [GroupSize][]string
		var results tally
		_ = parallel.RunWithLimit(context.Background(), GroupSize, GroupSize, func(_ context.Context, index int) error {
			response, err := c.callMember(ctx, group.members[index], &storerpc.Request{Method: storerpc.MethodListRevocations})
			if err == nil {
				err = json.Unmarshal(response.Payload, &reported[index])
			}
			results.failures[index] = group.members[index].wrapError(err)
			return nil
		})
		if results.countFailures(func(error) bool { return true }) > 1 {
			err = fmt.Errorf("list the revocations of group %q: %w", group.name, joinErrors(results.failures[:]))
		}
		for index, own := range reported {
			for _, serial := range own {
				if _, isShared := slices.BinarySearch(reported[(index+1)%GroupSize], serial); isShared {
					serials = append(serials, serial)
				}
			}
		}
	}
	slices.Sort(serials)
	return slices.Compact(serials), err
}
