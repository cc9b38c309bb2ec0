package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/admin/cluster"
	"reprise/internal/base/tomlfile"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
)

func newClusterInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init NAME=HOST:PORT...",
		Short: "Create a fleet's configuration and certificate authority",
		Long: `Create the configuration, the certificate authority and an admin identity in the home.
Each argument is a store, and every three form a group. Keep this home on an
administrator's machine, and give each host a home from 'reprise cluster issue'.`,
		Example: "  REPRISE_HOME=fleet reprise cluster init store1=10.0.0.1:7400 store2=10.0.0.2:7400 store3=10.0.0.3:7400",
		RunE: func(command *cobra.Command, arguments []string) error {
			stores, err := parseStores(arguments)
			if err != nil {
				return err
			}
			home, err := config.FindHome()
			if err != nil {
				return err
			}
			configuration, err := cluster.InitializeFleet(home, stores)
			if mistake, isInvalid := errors.AsType[*tomlfile.Error](err); isInvalid {
				return newUsageError("%s", mistake.Cause)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created %s. Next, run 'reprise cluster issue' for each store, host and user.\n", configuration.GetFilePath())
			return nil
		},
	}
}

func parseStores(arguments []string) ([]config.Member, error) {
	if len(arguments) == 0 || len(arguments)%config.GroupSize != 0 {
		return nil, newUsageError("expected a multiple of %d stores as NAME=HOST:PORT, found %d", config.GroupSize, len(arguments))
	}
	var stores []config.Member
	for _, argument := range arguments {
		name, address, hasName := strings.Cut(argument, "=")
		if !hasName {
			return nil, newUsageError("invalid store %q: expected NAME=HOST:PORT", argument)
		}
		stores = append(stores, config.Member{Name: name, Address: address})
	}
	return stores, nil
}

func newClusterIssueCommand() *cobra.Command {
	var outputDirectory string
	var hostPatterns, labels []string
	command := &cobra.Command{
		Use:   "issue ROLE NAME -o DIRECTORY",
		Short: "Issue a certificate, in a home for its holder",
		Long: `Write a new identity and a copy of the configuration to DIRECTORY, which is then a
home: install it as /etc/reprise, or point REPRISE_HOME at it. The roles are:

    store    the store NAME of the configuration
    agent    a host that records; may append, and never read a recording
    reader   a user; may read, seal, mark and pin
    admin    a user who may also unpin, remove and revoke
    worker   a replay worker

With --host or --label, a reader sees only the runs of which every script matches.`,
		Example: "  reprise cluster issue agent edge-17 -o homes/edge-17\n" +
			"  reprise cluster issue reader access-team --host 'edge-*' --label team=access -o homes/access-team",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			role, roleError := pki.ParseRole(arguments[0])
			scope, scopeError := pki.NewScope(hostPatterns, labels)
			if err := cmp.Or(roleError, scopeError, config.ValidateName(arguments[1])); err != nil {
				return newUsageError("%w", err)
			}
			if scope != "" && role != pki.RoleReader {
				return newUsageError("--host and --label need the role %q, found %q", pki.RoleReader, role)
			}
			if outputDirectory == "" {
				return newUsageError("-o DIRECTORY is required")
			}
			configuration, err := loadConfig()
			if err != nil {
				return err
			}
			holder := pki.Principal{Name: arguments[1], Role: role, Scope: scope}
			identity, path, err := cluster.IssueHome(configuration, holder, outputDirectory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Issued %s to %s %s with serial %s.\n", path, role, identity.Name, identity.Serial)
			return warnOfOtherScopes(configuration, identity.Principal)
		},
	}
	command.Flags().StringVarP(&outputDirectory, "output-directory", "o", "", "the home to write")
	command.Flags().StringArrayVar(&hostPatterns, "host", nil,
		"limit a reader to scripts on hosts that match `GLOB`; repeat it for more hosts")
	command.Flags().StringArrayVar(&labels, "label", nil,
		"limit a reader to scripts that have the label `KEY[=VALUE]`; repeat it to require several")
	return command
}

// warnOfOtherScopes names the earlier certificates with which the holder of a limited one can read other runs.
func warnOfOtherScopes(configuration *config.Config, issued pki.Principal) error {
	authority, err := cluster.LoadAuthority(configuration)
	if err != nil || issued.Scope == "" {
		return err
	}
	holders, err := authority.ListHolders()
	for _, holder := range holders {
		if holder.Name == issued.Name && holder.Scope != issued.Scope {
			printNotice(fmt.Sprintf("an earlier certificate of %s lacks these limits and is still valid: "+
				"run 'reprise cluster revoke %s'", holder.Name, holder.Serial))
		}
	}
	return err
}

func newClusterRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME|SERIAL",
		Short: "Make the stores refuse a certificate",
		Long:  "Revoke the certificate with the given serial, or all that were issued to the given name.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := loadConfig()
			if err != nil {
				return err
			}
			authority, err := cluster.LoadAuthority(configuration)
			if err != nil {
				return err
			}
			client, err := dialQuorum(configuration)
			if err != nil {
				return err
			}
			defer client.Close()
			serials, err := authority.Revoke(arguments[0])
			if err != nil {
				return err
			}
			saveRevocation := func(revocation, description string) error {
				if err := client.Revoke(command.Context(), revocation); err != nil {
					return fmt.Errorf("the stores may still accept %s, so repeat the command: %w", description, err)
				}
				if err := client.DistributeRevocation(command.Context(), revocation); err != nil {
					fmt.Fprintf(command.ErrOrStderr(), "These stores accept %s until they reach a peer: %v\n", description, err)
				}
				return nil
			}
			for _, serial := range serials {
				if err := saveRevocation(serial, "serial "+serial); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Revoked serial %s.\n", serial)
			}
			if slices.Contains(serials, pki.NormalizeSerial(arguments[0])) {
				return nil
			}
			revocation, err := authority.RevokeName(arguments[0])
			if err != nil {
				return err
			}
			// ErrDenied means that the caller has just revoked its own certificate.
			if err = saveRevocation(revocation, "certificates of that name that the authority does not list"); errors.Is(err, quorum.ErrDenied) {
				fmt.Fprintln(command.ErrOrStderr(), "If the authority was restored from a backup, repeat the command with the certificate of another administrator.")
				return nil
			}
			return err
		},
	}
}
