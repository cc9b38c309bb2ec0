package quorum

import (
	"errors"
	"fmt"
	"io/fs"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
)

// DialCluster returns a client of all stores of a configuration, with the identity of a store,
// config.AgentName, config.WorkerName or config.ClientName. It connects on first use.
func DialCluster(configuration *config.Config, identityName string) (*Client, error) {
	identity, err := pki.LoadIdentity(configuration.GetIdentityPath(identityName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: create one for this home with 'reprise cluster issue'", err)
	}
	if err != nil {
		return nil, err
	}
	// A store also reaches itself through this client, and no certificate of a local cluster leaves its home.
	needsPeer := configuration.Store.ReadsNeedPeer && identity.Role != pki.RoleStore && configuration.Local == nil
	return NewClient(Config{Identity: identity, Groups: ConvertGroups(configuration.Groups), NeedsPeer: needsPeer})
}

// ConvertGroups returns the groups of a configuration as stores exchange them.
func ConvertGroups(configured []config.Group) (groups []Group) {
	for _, group := range configured {
		converted := Group{Name: group.Name}
		for _, member := range group.Stores {
			converted.Stores = append(converted.Stores, Endpoint{Name: member.Name, Address: member.Address})
		}
		groups = append(groups, converted)
	}
	return groups
}
