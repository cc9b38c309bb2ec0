package faults

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/faultcheck"
	"reprise/testbed/require"
	"reprise/testbed/slots"
)

const (
	run    = "confidential"
	secret = "correct-horse-battery"
)

// recordSecret returns a fleet that holds one run, and the ID of its recording.
func recordSecret(t *testing.T) (*faultcheck.Fleet, string) {
	t.Helper()
	slots.Acquire(t)
	fleet, err := faultcheck.StartFleet(t.Context(), faultcheck.FleetOptions{Binary: binaryPath, Directory: t.TempDir(), AgentSettings: `admission_timeout = "1m"`})
	t.Cleanup(func() { require.NoError(t, fleet.Close()) })
	require.NoError(t, err)
	_, err = fleet.GetHost().NewRecordCommand(run, "script", driver.Command{Arguments: []string{"echo", secret}}).RunSuccessfully(t.Context())
	require.NoError(t, err)
	require.NoError(t, fleet.WaitUntilSaved(t.Context()))
	recording, err := fleet.Admin.Seal(t.Context(), run)
	require.NoError(t, err)
	return fleet, recording.ID
}

func runReprise(t *testing.T, client driver.Client, arguments ...string) driver.Result {
	t.Helper()
	result, err := client.NewCommand(arguments...).Run(t.Context())
	require.NoError(t, err)
	return result
}

// requireRefusal requires exit status 4, a message, no output and no crash.
func requireRefusal(t *testing.T, client driver.Client, arguments ...string) {
	t.Helper()
	result := runReprise(t, client, arguments...)
	if result.ExitStatus != driver.ExitFailure || result.Stdout != "" || result.Stderr == "" ||
		strings.Contains(result.Stderr, secret) || strings.Contains(result.Stderr, "goroutine ") {
		t.Errorf("%v: exit status %d, standard output %.200q, standard error %.400q; expected a refusal", arguments, result.ExitStatus, result.Stdout, result.Stderr)
	}
	t.Logf("%v in %v: %.200s", arguments[0], result.Duration, strings.TrimSpace(result.Stderr))
}

func getIdentityPath(client driver.Client, name string) string {
	return filepath.Join(client.Home, "certificates", name+".pem")
}

func TestOnlyValidReadersRead(t *testing.T) {
	t.Parallel()
	fleet, recording := recordSecret(t)
	otherAuthority := driver.Client{Binary: binaryPath, Home: t.TempDir()}
	_, err := otherAuthority.NewCommand("cluster", "init", "a=127.0.0.1:1", "b=127.0.0.1:2", "c=127.0.0.1:3").RunSuccessfully(t.Context())
	require.NoError(t, err)
	copyIdentity := func(source string, client driver.Client) error {
		contents, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		return os.WriteFile(getIdentityPath(client, "client"), contents, 0o600)
	}
	for name, invalidate := range map[string]func(driver.Client) error{
		"missing": func(client driver.Client) error { return os.Remove(getIdentityPath(client, "client")) },
		"agents": func(client driver.Client) error {
			return copyIdentity(getIdentityPath(fleet.GetHost(), "agent"), client)
		},
		"foreign": func(client driver.Client) error {
			return copyIdentity(getIdentityPath(otherAuthority, "client"), client)
		},
		"revoked": func(driver.Client) error {
			_, err := fleet.Admin.NewCommand("cluster", "revoke", "revoked").RunSuccessfully(t.Context())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, err := fleet.IssueHome(t.Context(), "reader", name)
			require.NoError(t, err)
			if result := runReprise(t, client, "logs", run); !strings.Contains(result.Stdout, secret) {
				t.Fatalf("a valid reader got %+v, expected the script's output", result)
			}
			require.NoError(t, os.RemoveAll(filepath.Join(client.Home, "cache")))
			require.NoError(t, invalidate(client))
			for _, arguments := range [][]string{
				{"ls"}, {"dump", run}, {"dump", recording}, {"replay", run}, {"grep", secret}, {"export", recording, "-o", "-"},
				{"export", run, "--store", "store1", "-o", "-"}, {"export", run, "--store", "store2", "-o", "-"},
				{"export", run, "--store", "store3", "-o", "-"}, {"pin", run}, {"rm", run},
			} {
				requireRefusal(t, client, arguments...)
			}
		})
	}
	_, err = fleet.Admin.NewCommand("verify", recording).RunSuccessfully(t.Context())
	require.NoError(t, err)
}

func TestDamagedExportIsRefused(t *testing.T) {
	t.Parallel()
	fleet, recording := recordSecret(t)
	intact := []byte(runReprise(t, fleet.Admin, "export", recording, "-o", "-").Stdout)
	damaged := [][]byte{nil, append(slices.Clone(intact), 0), intact[:len(intact)-1]}
	random := rand.New(rand.NewPCG(1, 0))
	// The header, the manifest and the segments are a small part of the file, so offsets are exponential.
	for limit := 4; limit < 2*len(intact); limit = limit * 3 / 2 {
		offset := random.IntN(min(limit, len(intact)))
		flipped, saturated := slices.Clone(intact), slices.Clone(intact)
		flipped[offset] ^= 1 << random.IntN(8)
		copy(saturated[offset:], bytes.Repeat([]byte{0xff}, 8))
		damaged = append(damaged, flipped, saturated, intact[:offset])
	}
	client, path := driver.Client{Binary: binaryPath, Home: t.TempDir()}, filepath.Join(t.TempDir(), "run.reprise")
	for _, contents := range damaged {
		if !bytes.Equal(contents, intact) {
			require.NoError(t, os.WriteFile(path, contents, 0o600))
			requireRefusal(t, client, "import", path)
			requireRefusal(t, client, "replay", path)
		}
	}
	require.NoError(t, os.WriteFile(path, intact, 0o600))
	for _, arguments := range [][]string{{"import", path}, {"replay", recording}} {
		if result := runReprise(t, client, arguments...); result.ExitStatus != 0 {
			t.Errorf("%v of the intact export: %+v", arguments, result)
		}
	}
}
