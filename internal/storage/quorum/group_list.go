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
	"sync"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/storerpc"
)

// groupAnswer is the result of listGroup.
type groupAnswer struct {
	group      *group
	listings   []listing
	isVerified bool
}

// newStatusRequest returns a listing that has no objects, and that any role may request.
func newStatusRequest() listRequest {
	return listRequest{Request: storerpc.Request{Method: storerpc.MethodGetStatus}}
}

// listGroups sends request to every group, also to those that only the answers name. It fails if one does not answer,
// unless request.allowsAbsentGroups is set and another does. The answer of that group then has no listings.
func (c *Client) listGroups(ctx context.Context, request listRequest) (answers []groupAnswer, err error) {
	var listings []listing
	answered := make(chan struct{})
	noteAnswer := sync.OnceFunc(func() { close(answered) })
	for groups := c.getGroups(); len(answers) < len(groups); groups = c.addReportedGroups(groups, listings) {
		pending := groups[len(answers):]
		added, failures := make([]groupAnswer, len(pending)), make([]error, len(pending))
		_ = parallel.RunWithLimit(context.Background(), len(pending), len(pending), func(_ context.Context, index int) error {
			answer := &added[index]
			answer.group = pending[index]
			if request.allowsAbsentGroups && len(groups) > 1 {
				answer.listings, answer.isVerified, failures[index] = c.listUnlessSilent(ctx, answer.group, request, answered)
			} else {
				answer.listings, answer.isVerified, failures[index] = c.listGroup(ctx, answer.group, request)
			}
			if failures[index] == nil {
				noteAnswer()
				c.groupSet.markExisting(answer.group)
			} else if len(groups) > 1 {
				failures[index] = fmt.Errorf("%s may hold data and does not answer: %w", c.describeGroup(answer.group, listings), failures[index])
			}
			return nil
		})
		for _, answer := range added {
			answers, listings = append(answers, answer), append(listings, answer.listings...)
		}
		err := joinErrors(failures)
		if err != nil && (!request.allowsAbsentGroups || len(listings) == 0 || errors.Is(err, ErrDenied) || ctx.Err() != nil) {
			c.addReportedGroups(groups, listings)
			return nil, err
		}
	}
	c.noteFormerGroups(listings)
	return answers, nil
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

// describeGroup also says which store's file names a group, if nothing else does.
func (c *Client) describeGroup(described *group, listings []listing) string {
	for _, answer := range listings {
		if !slices.Contains(c.getGroups(), described) && slices.ContainsFunc(answer.report.ConfiguredGroups, described.definition.Load().IsSameGroup) {
			return fmt.Sprintf("group %q, which is in the configuration of store %s,", described.name, answer.member.name)
		}
	}
	return fmt.Sprintf("group %q", described.name)
}

// addReportedGroups appends to groups the others that listings name.
func (c *Client) addReportedGroups(groups []*group, listings []listing) []*group {
	for _, answer := range listings {
		for _, reported := range c.groupSet.learnGroups(answer.report.ListGroups()) {
			if !slices.Contains(groups, reported) {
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
	if report.GroupError != "" {
		return report, fmt.Errorf("read the group list: %s", report.GroupError)
	}
	if own, isFound := storerpc.FindGroupOfStore(report.ConfiguredGroups, member.name); isFound && !own.IsSameGroup(*asked.definition.Load()) {
		return report, fmt.Errorf("its group has the stores %v, expected %v", own.Stores, asked.definition.Load().Stores)
	}
	return report, nil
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
	answers, err := c.listGroups(ctx, newStatusRequest())
	if err != nil {
		return list, false, err
	}
	var listings []listing
	for _, answer := range answers {
		if listings = append(listings, answer.listings...); !answer.isVerified {
			return list, false, fmt.Errorf("group %q: %w: two caught-up stores or all three must answer", answer.group.name, ErrNoQuorum)
		}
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

// SaveGroupList saves list in each of its groups, starting with that of the named store, and goes on after a failure.
func (c *Client) SaveGroupList(ctx context.Context, list storerpc.GroupList, firstStoreName string) error {
	// The client must not take a group as active before that is saved.
	definitions := slices.Clone(list.Groups)
	for index := range definitions {
		definitions[index].IsActive = false
	}
	groups := c.groupSet.learnGroups(definitions)
	first := slices.IndexFunc(definitions, func(definition Group) bool { return definition.HasStore(firstStoreName) })
	data := list.Encode()
	var failures []error
	for _, group := range rotateGroups(groups, groups[max(first, 0)]) {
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
