package doctor

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
)

func TestIdentityIsValidOnlyAsLongAsItsAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		configuration, expiryTime := &config.Config{Home: t.TempDir(), CertificateDirectory: t.TempDir()}, time.Now().AddDate(10, 0, 0)
		authority, err := pki.CreateAuthority(configuration.GetAuthorityDirectory())
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(365 * 24 * time.Hour) // virtual
		if _, err := authority.Issue("alice", pki.RoleReader, configuration.GetIdentityPath(config.ClientName)); err != nil {
			t.Fatal(err)
		}
		for offset, expected := range map[time.Duration]string{-time.Hour: StatusWarning, time.Hour: StatusFailed} {
			findings, _ := CheckIdentities(configuration, expiryTime.Add(offset))
			if findings[0].Status != expected || !strings.Contains(findings[0].Detail, "the authority of") {
				t.Errorf("the findings %v after the authority's expiry are %+v, expected %s", offset, findings, expected)
			}
		}
	})
}
