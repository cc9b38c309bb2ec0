package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"reprise/internal/base/atomicfile"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
)

// InitializeFleet writes a fleet's configuration, its certificate authority and an
// admin identity to home. Every three consecutive stores form a group.
func InitializeFleet(home string, stores []config.Member) (*config.Config, error) {
	path := filepath.Join(home, config.FileName)
	if _, err := os.Stat(path); err == nil {
		return nil, fmt.Errorf("%s already exists: set %s to a new directory", path, config.HomeVariable)
	}
	content := formatFleetFile(stores)
	configuration, err := config.Decode(home, content)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(home, 0o755); err != nil {
		return nil, err
	}
	authority, err := pki.CreateAuthority(configuration.GetAuthorityDirectory())
	if err != nil {
		return nil, err
	}
	admin := pki.Principal{Name: "admin", Role: pki.RoleAdmin}
	if _, err := issueIdentity(authority, admin, configuration.GetIdentityPath(config.ClientName)); err != nil {
		return nil, err
	}
	return configuration, atomicfile.WriteFile(path, content, 0o644)
}

func formatFleetFile(stores []config.Member) []byte {
	var text strings.Builder
	fmt.Fprintf(&text, "# Every host of the fleet has a copy of this file. See reprise.toml(5) for all settings.\nversion = %d\n", config.Version)
	for index, members := range slices.Collect(slices.Chunk(stores, config.GroupSize)) {
		text.WriteString(formatGroup(config.Group{Name: fmt.Sprintf("group%d", index+1), Stores: members}))
	}
	return []byte(text.String())
}

func formatGroup(group config.Group) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n[[groups]]\nname = %q\nstores = [\n", group.Name)
	for _, member := range group.Stores {
		fmt.Fprintf(&text, "  {name = %q, address = %q},\n", member.Name, member.Address)
	}
	return text.String() + "]\n"
}

// IssueHome makes outputDirectory the home of a node or a user: it writes a new identity
// there, and a copy of the configuration unless there is one. One home may hold an
// identity of each kind. IssueHome returns the identity and its path.
func IssueHome(
	configuration *config.Config, holder pki.Principal, outputDirectory string,
) (*pki.Identity, string, error) {
	if configuration.Local != nil {
		return nil, "", fmt.Errorf("%s describes a local cluster, which other homes cannot reach: create a fleet with 'reprise cluster init'", configuration.GetFilePath())
	}
	name, role := holder.Name, holder.Role
	if _, _, err := configuration.FindStore(name); err != nil && role == pki.RoleStore {
		return nil, "", err
	}
	authority, err := LoadAuthority(configuration)
	if err != nil {
		return nil, "", err
	}
	output, err := loadOrCopyConfig(configuration, outputDirectory)
	if err != nil {
		return nil, "", err
	}
	path := output.GetIdentityPath(getIdentityName(holder))
	if path == configuration.GetIdentityPath(config.ClientName) && role != pki.RoleAdmin {
		return nil, "", fmt.Errorf("a %s identity would replace the admin identity %s: choose another output directory", role, path)
	}
	if existing, err := pki.LoadIdentity(path); err == nil && existing.Name != name {
		if output.Home == configuration.Home || isInHome(output, path) {
			return nil, "", fmt.Errorf("%s is the identity of %s: choose another output directory, or delete that identity", path, existing.Name)
		}
		return nil, "", fmt.Errorf("%s is the identity of %s, and other homes may use it: remove certificate_directory from %s, or delete that identity", path, existing.Name, output.GetFilePath())
	}
	if role == pki.RoleStore && !pki.HasAuthority(output.GetAuthorityDirectory()) {
		if err := copyRevocations(configuration, output); err != nil {
			return nil, "", err
		}
	}
	identity, err := issueIdentity(authority, holder, path)
	return identity, path, err
}

// getIdentityName returns the argument of Config.GetIdentityPath.
func getIdentityName(holder pki.Principal) string {
	switch holder.Role {
	case pki.RoleStore:
		return holder.Name
	case pki.RoleAgent:
		return config.AgentName
	case pki.RoleWorker:
		return config.WorkerName
	default:
		return config.ClientName
	}
}

// copyRevocations lets a store on a new machine refuse the certificates that were revoked after its backup.
func copyRevocations(source, destination *config.Config) error {
	path := pki.GetRevocationPath(destination.GetAuthorityDirectory())
	revocations, sourceErr := pki.LoadRevocations(pki.GetRevocationPath(source.GetAuthorityDirectory()))
	existing, err := pki.LoadRevocations(path)
	if err = errors.Join(sourceErr, err); err != nil || len(revocations) == 0 {
		return err
	}
	if err := atomicfile.MakeTraversableDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	revocations = slices.Compact(slices.Sorted(slices.Values(append(revocations, existing...))))
	return atomicfile.WriteFile(path, []byte(strings.Join(revocations, "\n")+"\n"), 0o644)
}

// LoadAuthority opens the certificate authority of the home.
func LoadAuthority(configuration *config.Config) (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(configuration.GetAuthorityDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no certificate authority: use the home in which 'reprise cluster init' ran", configuration.Home)
	}
	return authority, err
}

func isInHome(configuration *config.Config, path string) bool {
	relativePath, err := filepath.Rel(configuration.Home, path)
	return err == nil && filepath.IsLocal(relativePath)
}

func loadOrCopyConfig(source *config.Config, directory string) (*config.Config, error) {
	home, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if existing, err := config.LoadHome(home); !errors.Is(err, config.ErrNotConfigured) {
		return existing, err
	}
	content, err := os.ReadFile(source.GetFilePath())
	if err != nil {
		return nil, err
	}
	if copied, err := config.Decode(home, content); err == nil && !isInHome(copied, copied.CertificateDirectory) { // all homes would share it
		content = regexp.MustCompile(`(?im)^\x{FEFF}?\s*["']?certificate_directory["']?\s*=.*$`).ReplaceAll(content, nil)
	}
	if err := atomicfile.MakeTraversableDirectory(home); err != nil {
		return nil, err
	}
	if err := atomicfile.WriteFile(filepath.Join(home, config.FileName), content, 0o644); err != nil {
		return nil, err
	}
	return config.LoadHome(home)
}

func issueIdentity(authority *pki.Authority, holder pki.Principal, path string) (*pki.Identity, error) {
	if err := atomicfile.MakeTraversableDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return authority.IssueWithScope(holder.Name, holder.Role, holder.Scope, path)
}
