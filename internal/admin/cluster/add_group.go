package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/membership"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const joinPollInterval = 250 * time.Millisecond

// NewGroup is a group that is to join a fleet. Its stores do the joining (package membership), so
// each of the methods may be interrupted, repeated, or run by two processes at once.
type NewGroup struct {
	admin *config.Config
	group config.Group
	// known has the groups of the fleet and the new one.
	known []quorum.Group
}

// PrepareGroup checks that stores can form a group of the fleet that admin describes. The group's
// name derives from theirs, so that groups that are added at the same time get different names.
func PrepareGroup(ctx context.Context, admin *config.Config, stores []config.Member) (*NewGroup, error) {
	if admin.Local != nil {
		return nil, fmt.Errorf("%s describes a local cluster, which has one group: create a fleet with 'reprise cluster init'", admin.GetFilePath())
	}
	first := slices.MinFunc(stores, func(a, b config.Member) int { return strings.Compare(a.Name, b.Name) })
	added := &NewGroup{admin: admin, group: config.Group{Name: fmt.Sprintf("group-%.57s", first.Name), Stores: stores}}
	if _, err := config.Decode(admin.Home, formatFleetFile(stores)); err != nil {
		return nil, err
	}
	client, err := quorum.DialCluster(admin, config.ClientName)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	// A group in the file that has not started yet fails the fetch, and may be the one to add.
	if err := client.RefreshGroups(ctx); err != nil && !slices.ContainsFunc(quorum.ConvertGroups(admin.Groups), added.getDefinition().IsSameGroup) {
		if !errors.Is(err, quorum.ErrNoQuorum) && !errors.Is(err, quorum.ErrDenied) { // no store of some group has answered
			err = fmt.Errorf("%w: %w", quorum.ErrNoQuorum, err)
		}
		return nil, fmt.Errorf("every group must answer before one is added: %w", err)
	}
	added.known = client.GetGroups()
	if err := added.checkDefinition(added.known); err != nil {
		return nil, err
	}
	if err := membership.CheckRetention(ctx, client, added.getDefinition(), admin.Store.Retention.Duration); err != nil {
		return nil, fmt.Errorf("%s: %w", admin.GetFilePath(), err)
	}
	if !slices.ContainsFunc(added.known, added.getDefinition().IsSameGroup) {
		added.known = append(added.known, added.getDefinition())
	}
	_, _, err = appendGroups(admin.Home, added.known)
	return added, err
}

func (g *NewGroup) getDefinition() quorum.Group {
	return quorum.ConvertGroups([]config.Group{g.group})[0]
}

// checkDefinition fails if groups has the new group with another store or address.
func (g *NewGroup) checkDefinition(groups []quorum.Group) error {
	for _, existing := range groups {
		isMissing := func(store quorum.Endpoint) bool { return !slices.Contains(existing.Stores, store) }
		if definition := g.getDefinition(); existing.IsSameGroup(definition) && slices.ContainsFunc(definition.Stores, isMissing) {
			return fmt.Errorf("group %q already exists, with the stores %v", existing.Name, existing.Stores)
		}
	}
	return nil
}

// appendGroups returns the file of home with those of groups that it lacks. It writes nothing.
func appendGroups(home string, groups []quorum.Group) ([]byte, *config.Config, error) {
	content, err := os.ReadFile(filepath.Join(home, config.FileName))
	if err != nil {
		return nil, nil, err
	}
	current, err := config.Decode(home, content)
	if err != nil {
		return nil, nil, err
	}
	for _, group := range groups {
		if !slices.ContainsFunc(quorum.ConvertGroups(current.Groups), group.IsSameGroup) {
			table := config.Group{Name: group.Name}
			for _, store := range group.Stores {
				table.Stores = append(table.Stores, config.Member{Name: store.Name, Address: store.Address})
			}
			content = append(content, formatGroup(table)...)
		}
	}
	extended, err := config.Decode(home, content)
	return content, extended, err
}

// IssueHomes writes a home for each store to outputDirectory/NAME. It keeps the identities that are there.
func (g *NewGroup) IssueHomes(ctx context.Context, outputDirectory string) error {
	authority, err := LoadAuthority(g.admin)
	if err != nil {
		return err
	}
	unlock, err := lockCluster(ctx, g.admin.Home)
	if err != nil {
		return err
	}
	defer unlock()
	for _, member := range g.group.Stores {
		output, err := loadOrCopyConfig(g.admin, filepath.Join(outputDirectory, member.Name))
		if err != nil {
			return err
		}
		if err := g.checkDefinition(quorum.ConvertGroups(output.Groups)); err != nil {
			return fmt.Errorf("%s: %w: delete that home if it is from a mistaken command", output.GetFilePath(), err)
		}
		if err := g.extendFile(output.Home); err != nil {
			return err
		}
		path := output.GetIdentityPath(member.Name)
		if _, err := pki.LoadIdentity(path); err == nil {
			continue
		}
		if _, err := issueIdentity(authority, pki.Principal{Name: member.Name, Role: pki.RoleStore}, path); err != nil {
			return err
		}
	}
	return nil
}

// extendFile adds the known groups to the file of home.
func (g *NewGroup) extendFile(home string) error {
	content, extended, err := appendGroups(home, g.known)
	if err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(extended.GetFilePath())
	if err != nil {
		return err
	}
	information, err := os.Stat(path)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, content, information.Mode().Perm())
}

// WaitUntilJoined returns the fleet's list once the group is active, and adds the group to the administrator's file.
func (g *NewGroup) WaitUntilJoined(ctx context.Context) (storerpc.GroupList, error) {
	_, extended, err := appendGroups(g.admin.Home, g.known)
	if err != nil {
		return storerpc.GroupList{}, err
	}
	client, err := quorum.DialCluster(extended, config.ClientName)
	if err != nil {
		return storerpc.GroupList{}, err
	}
	defer client.Close()
	var reason error
	for {
		list, isReplicated, err := client.FetchGroupList(ctx)
		if isReplicated && list.FindGroup(g.getDefinition()).IsActive {
			return list, g.updateAdminFile(ctx)
		}
		if err == nil && !isReplicated { // the files of the new stores may lack the other groups
			err = client.SaveGroupList(ctx, list, "")
		}
		if ctx.Err() == nil {
			reason = err
		}
		if err := retry.SleepFor(ctx, joinPollInterval); err != nil {
			return list, fmt.Errorf("the group has not joined: %w", cmp.Or(reason, err))
		}
	}
}

func (g *NewGroup) updateAdminFile(ctx context.Context) error {
	unlock, err := lockCluster(ctx, g.admin.Home)
	if err != nil {
		return err
	}
	defer unlock()
	return g.extendFile(g.admin.Home)
}
