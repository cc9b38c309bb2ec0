package doctor

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/capture/admission"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
)

const (
	probeTimeout        = 3 * time.Second
	expiryWarningPeriod = 30 * 24 * time.Hour
	// authorityWarningPeriod is longer, since a rotation changes every host.
	authorityWarningPeriod = 180 * 24 * time.Hour
)

// CheckIdentities checks each identity file that the user can read, and returns the name
// of a valid one, or "". The user's own identity is preferred.
func CheckIdentities(configuration *config.Config, now time.Time) (findings []Finding, validName string) {
	const check = "certificate"
	entries, _ := os.ReadDir(configuration.CertificateDirectory)
	var validNames []string
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name()))
		path := configuration.GetIdentityPath(name)
		certificate, err := tls.LoadX509KeyPair(path, path)
		if filepath.Base(path) != entry.Name() || errors.Is(err, fs.ErrPermission) {
			continue
		}
		information, statError := os.Stat(path)
		var authority *x509.Certificate
		if err == nil {
			authority, err = x509.ParseCertificate(certificate.Certificate[len(certificate.Certificate)-1])
		}
		switch leaf := certificate.Leaf; {
		case err != nil || statError != nil:
			findings = append(findings, NewFinding(check, StatusFailed, "%s: %v", path, errors.Join(err, statError)))
			continue
		case now.Before(leaf.NotBefore) || now.After(leaf.NotAfter):
			findings = append(findings, NewFinding(check, StatusFailed, "%s is valid only from %s to %s: check the clock, or issue a new identity",
				path, leaf.NotBefore.Format(time.DateOnly), leaf.NotAfter.Format(time.DateOnly)))
			continue
		case now.After(authority.NotAfter):
			findings = append(findings, NewFinding(check, StatusFailed, "the authority of %s expired on %s: check the clock, or issue all identities from a new authority",
				path, authority.NotAfter.Format(time.DateOnly)))
			continue
		case authority.NotAfter.Sub(now) < authorityWarningPeriod:
			findings = append(findings, NewFinding(check, StatusWarning,
				"the authority of %s expires on %s: run 'reprise cluster rotate-authority'",
				path, authority.NotAfter.Format(time.DateOnly)))
		case leaf.NotAfter.Sub(now) < expiryWarningPeriod:
			findings = append(findings, NewFinding(check, StatusWarning, "%s expires on %s: issue a new identity", path, leaf.NotAfter.Format(time.DateOnly)))
		case information.Mode()&0o004 != 0:
			findings = append(findings, NewFinding(check, StatusWarning, "%s holds a private key that every user can read: run chmod o-r", path))
		default:
			principal := pki.GetPrincipal(leaf)
			validNames = append(validNames, principal.Name+" ("+string(principal.Role)+")")
		}
		if validName != config.ClientName {
			validName = name
		}
	}
	if len(validNames) > 0 {
		findings = append(findings, NewFinding(check, StatusOK, "valid: %s", strings.Join(validNames, ", ")))
	}
	if len(findings) == 0 {
		findings = append(findings, NewFinding(check, StatusWarning, "this user can read no identity in %s, so the stores were not checked", configuration.CertificateDirectory))
	}
	return findings, validName
}

// RestoreRevocations saves again those revocations of the home's authority that the stores lack, as after a restore.
func RestoreRevocations(ctx context.Context, configuration *config.Config, client *quorum.Client) []Finding {
	const check = "revocations"
	revocations, err := pki.LoadRevocations(pki.GetRevocationPath(configuration.GetAuthorityDirectory()))
	var count int
	if err == nil {
		count, err = client.SaveMissingRevocations(ctx, revocations)
	}
	switch {
	case err != nil:
		return []Finding{NewFinding(check, StatusWarning, "the stores may accept a revoked certificate: %v", err)}
	case count > 0:
		return []Finding{NewFinding(check, StatusWarning, "the stores lacked %d revocations of the authority, which are now saved again", count)}
	default:
		return nil
	}
}

// CheckAgent checks that the host's agent answers and would admit a script.
func CheckAgent(ctx context.Context, configuration *config.Config) Finding {
	const check = "agent"
	probeAgent := func() (isRefusing bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		err = admission.CheckAgent(ctx, configuration.Agent.SocketPath)
		_, isRefusing = errors.AsType[admission.AgentError](err)
		return isRefusing, err
	}
	isRefusing, err := probeAgent()
	// The agent's view of the stores is up to a second old.
	for deadline := time.Now().Add(probeTimeout); isRefusing && time.Now().Before(deadline) && retry.SleepFor(ctx, retry.MaxDelay) == nil; {
		isRefusing, err = probeAgent()
	}
	if isRefusing {
		return NewFinding(check, StatusFailed,
			"cannot save new scripts: %v; restart it if its certificate or the stores' addresses have changed", err)
	}
	if err == nil {
		return NewFinding(check, StatusOK, "answers on %s", configuration.Agent.SocketPath)
	}
	if configuration.Local != nil {
		return NewFinding(check, StatusFailed, "%v: run 'reprise cluster up'", err)
	}
	if _, statError := os.Stat(configuration.GetIdentityPath(config.AgentName)); errors.Is(statError, fs.ErrNotExist) {
		return NewFinding(check, StatusWarning, "this home has no agent identity, so it cannot record")
	}
	return NewFinding(check, StatusFailed, "%v: start reprise-agent.service", err)
}
