package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/masking"
	"reprise/internal/storage/quorum"
)

// loadConfig reads the configuration of the current home, and applies its patterns of secrets.
func loadConfig() (*config.Config, error) {
	configuration, err := loadStartConfig()
	if err != nil {
		return nil, err
	}
	return configuration, masking.SetCustomPatterns(configuration.Secrets.Patterns)
}

// loadIdentity reads the identity of a store, config.AgentName, config.WorkerName or config.ClientName.
func loadIdentity(configuration *config.Config, name string) (*pki.Identity, error) {
	identity, err := pki.LoadIdentity(configuration.GetIdentityPath(name))
	return identity, addIdentityHint(err)
}

func addIdentityHint(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; 'reprise cluster issue' creates identities", err)
	}
	return err
}

// dialQuorum returns a client of all stores with the user's identity. It connects on first use.
func dialQuorum(configuration *config.Config) (*quorum.Client, error) {
	return dialQuorumAs(configuration, config.ClientName)
}

// dialQuorumAs is dialQuorum with the identity of a node.
func dialQuorumAs(configuration *config.Config, identityName string) (*quorum.Client, error) {
	client, err := quorum.DialCluster(configuration, identityName)
	return client, addIdentityHint(err)
}
