package cluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
)

// BeginRotation replaces the authority, unless that has begun, and issues a new identity to each holder. It replaces
// those that are in the authority's home, and writes the others to homes in outputDirectory. It returns their number.
func BeginRotation(
	ctx context.Context, configuration *config.Config, client *quorum.Client, outputDirectory string,
) (count int, _ error) {
	authority, err := LoadAuthority(configuration)
	if err != nil {
		return 0, err
	}
	holders, err := authority.ListHolders()
	if err != nil {
		return 0, err
	}
	latest := map[[2]string]pki.Principal{}
	for _, holder := range holders {
		if _, _, err := configuration.FindStore(holder.Name); err != nil && holder.Role == pki.RoleStore {
			continue // it is no store of the fleet
		}
		latest[[2]string{holder.Name, getIdentityName(holder)}] = holder
		if outputDirectory == "" && !isInstalled(configuration, holder) {
			return 0, fmt.Errorf("%s %s has another home, so -o DIRECTORY is required", holder.Role, holder.Name)
		}
	}
	for _, status := range fetchStatuses(ctx, client) {
		if status.Incarnation != 0 && status.Authority == "" {
			return 0, fmt.Errorf("store %s runs release 0.4.0 or earlier, which accepts no new authority: "+
				"upgrade all nodes first", status.Name)
		}
	}
	if err := authority.BeginRotation(); err != nil {
		return 0, err
	}
	for _, holder := range latest {
		if isInstalled(configuration, holder) {
			_, err = issueIdentity(authority, holder, configuration.GetIdentityPath(getIdentityName(holder)))
		} else {
			_, _, err = IssueHome(configuration, holder, filepath.Join(outputDirectory, holder.Name))
			count++
		}
		if err != nil {
			return 0, fmt.Errorf("issue to %s %s: %w", holder.Role, holder.Name, err)
		}
	}
	return count, nil
}

func isInstalled(configuration *config.Config, holder pki.Principal) bool {
	identity, err := pki.LoadIdentity(configuration.GetIdentityPath(getIdentityName(holder)))
	return err == nil && identity.Name == holder.Name && identity.Role == holder.Role
}

// fetchStatuses returns only the Name for a store that does not answer.
func fetchStatuses(ctx context.Context, client *quorum.Client) []quorum.Status {
	names := client.GetStoreNames()
	statuses, _ := parallel.MapSlice(ctx, names, func(ctx context.Context, name string) (quorum.Status, error) {
		status, _ := client.GetStatus(ctx, name)
		status.Name = name
		return status, nil
	})
	return statuses
}

// FinishRotation makes the stores refuse all certificates of the former authority. Unless isForced, it fails while one
// is in use.
func FinishRotation(ctx context.Context, configuration *config.Config, client *quorum.Client, isForced bool) error {
	authority, err := LoadAuthority(configuration)
	if err != nil {
		return err
	}
	formerID := authority.GetFormerID()
	if formerID == "" {
		return errors.New("no rotation of the authority has begun")
	}
	if err := client.RefreshGroups(ctx); err != nil {
		return err
	}
	var pending []string
	for _, status := range fetchStatuses(ctx, client) {
		switch {
		case status.Incarnation == 0:
			pending = append(pending, "store "+status.Name+" (no answer)")
		case status.Authority != authority.GetID():
			return fmt.Errorf("store %s still has a certificate of the former authority: install its new identity", status.Name)
		default:
			pending = append(pending, status.OtherAuthorityUsers...)
		}
	}
	if slices.Sort(pending); len(pending) > 0 && !isForced {
		return fmt.Errorf("these may still use the former authority: %s; install their new identities, or pass --force",
			strings.Join(slices.Compact(pending), ", "))
	}
	if err := client.Revoke(ctx, formerID); err != nil {
		return fmt.Errorf("the stores may still accept the former authority, so repeat the command: %w", err)
	}
	_ = client.DistributeRevocation(ctx, formerID) // a store that misses it copies it from a peer
	return authority.FinishRotation()
}
