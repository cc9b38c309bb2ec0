package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/admin/doctor"
	"reprise/internal/base/cmdline"
	"reprise/internal/cli/record"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/display"
)

func init() { registerCommand(newDoctorCommand) }

func newDoctorCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "doctor [flags] [-- COMMAND...]",
		Short: "Check that this host, and a command, can be recorded",
		Long: `Check the kernel, clock, configuration, ring and spool directories, certificates, agent
and stores. With COMMAND, also check that it can be recorded; it is not run.
The exit status is 4 if a check failed, and otherwise 0.`,
		GroupID: groupOperate,
		RunE: func(command *cobra.Command, arguments []string) error {
			findings := []doctor.Finding{doctor.CheckKernel(command.Context()), doctor.CheckClock()}
			findings = append(findings, checkHome(command.Context(), arguments)...)
			if len(arguments) > 0 {
				findings = append(findings, doctor.CheckCommand(arguments))
			}
			if err := printFindings(command.OutOrStdout(), findings, isJSON); err != nil {
				return err
			}
			if slices.ContainsFunc(findings, func(finding doctor.Finding) bool { return finding.Status == doctor.StatusFailed }) {
				return &exitError{status: exitFailure}
			}
			return nil
		},
	}
	command.Flags().SetInterspersed(false)
	bindJSONFlag(command, &isJSON)
	return command
}

// checkHome runs the checks that need the configuration.
func checkHome(ctx context.Context, arguments []string) []doctor.Finding {
	const check = "configuration"
	configuration, err := loadConfig()
	if home, _ := config.FindHome(); errors.Is(err, config.ErrNotConfigured) && home != config.FleetHome {
		return []doctor.Finding{doctor.NewFinding(check, doctor.StatusWarning, "none in %s: the first 'reprise record' starts a local cluster", home)}
	}
	if err != nil {
		return []doctor.Finding{doctor.NewFinding(check, doctor.StatusFailed, "%v", err)}
	}
	findings := []doctor.Finding{
		doctor.NewFinding(check, doctor.StatusOK, "%s", configuration.GetFilePath()),
		doctor.CheckPolicy(configuration.Recording, describeScript(configuration, arguments)),
		doctor.CheckRingDirectory(configuration.Agent),
		doctor.CheckSpoolDirectory(configuration.Agent),
		doctor.CheckAgent(ctx, configuration),
	}
	findings = append(findings, doctor.CheckSteps(configuration, arguments, func(argv []string) error {
		return record.CheckSudo(argv, configuration.Agent.RingDirectory, configuration.Agent.AdmissionTimeout.Duration)
	})...)
	identityFindings, identityName := doctor.CheckIdentities(configuration, time.Now())
	findings = append(findings, identityFindings...)
	if identityName == "" {
		return findings
	}
	client, err := dialQuorumAs(configuration, identityName)
	if err != nil {
		return append(findings, doctor.NewFinding("quorum", doctor.StatusFailed, "%v", err))
	}
	defer client.Close()
	storeFindings := doctor.CheckStores(ctx, configuration, client)
	lacksQuorum := func(finding doctor.Finding) bool {
		return finding.Check == "quorum" && finding.Status == doctor.StatusFailed
	}
	if identityName == config.ClientName && pki.HasAuthority(configuration.GetAuthorityDirectory()) && !slices.ContainsFunc(storeFindings, lacksQuorum) {
		storeFindings = append(storeFindings, doctor.RestoreRevocations(ctx, configuration, client)...)
	}
	if identityName != config.AgentName && !slices.ContainsFunc(storeFindings, lacksQuorum) { // an agent may not read
		storeFindings = append(storeFindings, checkTrailingHalts(ctx, client)...)
		storeFindings = append(storeFindings, checkWorkers(ctx, client)...)
	}
	return append(findings, storeFindings...)
}

func describeScript(configuration *config.Config, arguments []string) config.Script {
	script := config.Script{Run: os.Getenv("REPRISE_RUN"), Host: configuration.GetHostName(), Command: arguments}
	script.WorkingDirectory, _ = os.Getwd() // it may have been deleted
	if len(arguments) > 0 {
		script.Name = cmdline.FindScript(arguments).DeriveName()
	}
	return script
}

func printFindings(output io.Writer, findings []doctor.Finding, isJSON bool) error {
	if isJSON {
		return display.WriteJSONLines(output, findings...)
	}
	table := display.NewTable(output)
	for _, finding := range findings {
		table.AddRow(finding.Status, finding.Check, finding.Detail)
	}
	return table.Flush()
}
