package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const localText = "[local]\nfirst_port = 20000\n"

const fleetText = `[[groups]]
name = "main"
stores = [
  {name = "a", address = "127.0.0.1:1"},
  {name = "b", address = "127.0.0.1:2"},
  {name = "c", address = "127.0.0.1:3", listen_address = ":3"},
]
`

func loadText(t *testing.T, home, text string) (*Config, error) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(home, 0o755), os.WriteFile(filepath.Join(home, FileName), []byte(text), 0o644)); err != nil {
		t.Fatal(err)
	}
	return LoadHome(home)
}

func requireConfig(t *testing.T, home, text string) *Config {
	t.Helper()
	config, err := loadText(t, home, text)
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestFindHome(t *testing.T) {
	existing := t.TempDir()
	absent := filepath.Join(existing, "absent")
	for _, test := range []struct{ variable, fleetHome, dataHome, expected string }{
		{"/explicit/", existing, "/data", "/explicit"},
		{"", existing, "/data", existing},
		{"", absent, "/data", "/data/reprise"},
		{"", absent, "relative", "/user/.local/share/reprise"},
	} {
		t.Setenv(HomeVariable, test.variable)
		t.Setenv("XDG_DATA_HOME", test.dataHome)
		t.Setenv("HOME", "/user")
		if actual, err := findHome(test.fleetHome); actual != test.expected {
			t.Errorf("%+v: home %q, error %v", test, actual, err)
		}
	}
	if _, err := LoadHome(absent); !errors.Is(err, ErrNotConfigured) {
		t.Errorf("error %v, expected ErrNotConfigured", err)
	}
}

func TestLoadFleet(t *testing.T) {
	home := t.TempDir()
	config := requireConfig(t, home, fleetText+"[store]\nretention = '1.5d'\ndisk_quota = '2 gb'\n[agent]\nspool_quota = 4096\nspool_directory = 'spool'\n")
	first, last := config.Groups[0].Stores[0], config.Groups[0].Stores[2]
	actual := fmt.Sprint(config.Store.Retention, config.Store.DiskQuota, config.Agent.SpoolQuota, []string{config.Agent.SpoolDirectory, first.ListenAddress, last.ListenAddress})
	if expected := fmt.Sprint(36*time.Hour, 2_000_000_000, 4096, []string{home + "/spool", "127.0.0.1:1", ":3"}); actual != expected {
		t.Errorf("loaded %s, expected %s", actual, expected)
	}
}

func TestMistakesNameLineAndCause(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"", "groups: expected at least one"},
		{"version = 2\n" + localText, ":1: version: this program reads version 1, found 2"},
		{localText + "[store]\nretension = '1h'", `:4: unknown key "store.retension"`},
		{localText + "[store]\nretention = 72", `:4: store.retention: invalid duration "72"`},
		{localText + "[agent]\nspool_quota = '4G'", `:4: agent.spool_quota: invalid size "4G"`},
		{localText + "[agent]\nsocket_path = '/" + strings.Repeat("x", 107) + "'", "has 108 bytes"},
		{localText + "[agent]\nring_quota = '4GiB'", ":4: agent.ring_quota: expected a size from 1MiB to 128MiB"},
		{localText + "[recording]\npercentage = 101", ":4: recording.percentage: expected a number from 0 to 100"},
		{localText + "[recording]\nenabled = 'no'", ":4: recording.enabled: expected true or false"},
		{localText + "[recording]\ninclude = ['user=x']", `:4: recording.include: invalid selector "user=x"`},
		{localText + "[replay]\nlive_allowlist = [\n'::1',\n'10.0.0.0/33']", ":6: replay.live_allowlist: expected HOST"},
		{localText + fleetText, ":3: groups: a file with a [local] table"},
		{strings.Replace(fleetText, ":2", ":1", 1), ":5: groups.stores.address: duplicate address"},
		{strings.Replace(fleetText, ":2", "", 1), ":5: groups.stores.address: invalid address"},
		{strings.Replace(fleetText, `"b"`, `"../b"`, 1), ":5: groups.stores.name: invalid name"},
		{strings.Replace(fleetText, `{name = "b"`, "#", 1), ":3: groups.stores: expected 3 stores, found 2"},
	} {
		if _, err := loadText(t, t.TempDir(), test.text); err == nil || !strings.Contains(err.Error(), test.expected) || !strings.Contains(err.Error(), FileName) {
			t.Errorf("error %v, expected %q", err, test.expected)
		}
	}
}

func TestLocalAddressesBelongToTheHome(t *testing.T) {
	original, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(original, link); err != nil {
		t.Fatal(err)
	}
	getAddress := func(home string) string { return requireConfig(t, home, localText).Groups[0].Stores[0].Address }
	if address := getAddress(original); address != getAddress(link) || address == getAddress(t.TempDir()) {
		t.Errorf("expected address %s for a link to the home, and another for a copy of it", address)
	}
}

func TestLongHomeGetsShortSocketPath(t *testing.T) {
	config := requireConfig(t, filepath.Join(t.TempDir(), strings.Repeat("x", 200)), localText)
	if len(config.Agent.SocketPath) > maxSocketPathLength {
		t.Errorf("socket path %s is too long", config.Agent.SocketPath)
	}
}

func TestPolicySelectsScripts(t *testing.T) {
	script := Script{Run: "nightly", Name: "backup-1", Host: "edge-7", Command: []string{"python3", "/opt/jobs/backup.py"}}
	for settings, isRecorded := range map[string]bool{
		"":                                    true,
		"enabled = false":                     false,
		"percentage = 0":                      false,
		"include = ['backup-*']":              true,
		"include = ['run=weekly', 'other']":   false,
		"include = ['Host = edge-?']":         true,
		"exclude = ['command=*/jobs/*']":      false,
		"include = ['*']\nexclude = ['*-1']":  false,
		"exclude = ['command=perl *', 'bac']": true,
	} {
		policy := requireConfig(t, t.TempDir(), localText+"[recording]\n"+settings).Recording
		if reason := policy.FindSkipReason(script); (reason == "") != isRecorded {
			t.Errorf("%q: skip reason %q, expected recorded = %v", settings, reason, isRecorded)
		}
	}
}

func TestPercentageSamplesWholeRuns(t *testing.T) {
	small, large := Policy{Enabled: true, Percentage: 10}, Policy{Enabled: true, Percentage: 50}
	selectedCount := 0
	for index := range 10000 {
		run := fmt.Sprint("run-", index)
		if small.FindSkipReason(Script{Run: run}) != "" {
			continue
		}
		selectedCount++
		if reason := large.FindSkipReason(Script{Run: run, Name: "other", Host: "other"}); reason != "" {
			t.Fatalf("another script of %s is skipped at a higher percentage: %s", run, reason)
		}
	}
	if selectedCount < 900 || selectedCount > 1100 {
		t.Errorf("selected %d of 10000 runs at 10%%", selectedCount)
	}
}

func FuzzParseValues(f *testing.F) {
	for _, seed := range []string{"7d", "1e30d", "1.5 GiB", "-1", "NaN", "host=[a-z]*"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var duration Duration
		var size Size
		var selector Selector
		if duration.UnmarshalText(text) == nil && duration.Duration < 0 || size.UnmarshalText(text) == nil && size < 0 {
			t.Errorf("%q is accepted as %v or %d bytes", text, duration, size)
		}
		if selector.UnmarshalText(text) == nil {
			var reparsed Selector
			if err := reparsed.UnmarshalText([]byte(selector.String())); err != nil || reparsed != selector {
				t.Errorf("selector %v reparses as %v, error %v", selector, reparsed, err)
			}
		}
	})
}

func TestManualDescribesEverySetting(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(manual), "```toml\n")
	example, _, _ = strings.Cut(example, "```")
	requireConfig(t, t.TempDir(), example)
	for _, table := range []any{Config{}, Local{}, Group{}, Member{}, Store{}, Agent{}, Policy{}, Replay{}} {
		for field := range reflect.TypeOf(table).Fields() {
			key := field.Tag.Get("toml")
			if key != "-" && !strings.Contains(string(manual), "`"+key+"`") && !strings.Contains(string(manual), "["+key+"]") {
				t.Errorf("docs/configuration.md does not describe %s", key)
			}
		}
	}
}

func TestPathInExcludeMatchesTheCommand(t *testing.T) {
	policy := Policy{Enabled: true, Percentage: 100, Exclude: make([]Selector, 1)}
	if err := policy.Exclude[0].UnmarshalText([]byte("/etc/passwd")); err != nil {
		t.Fatal(err)
	}
	for argument, expected := range map[string]bool{"/etc/passwd": true, "./etc/passwd": true, "passwd": false, "usr/bin/passwd": false, "/etc/group": false} {
		if actual := policy.FindSkipReason(Script{Name: "job", Command: []string{"cat", argument}, WorkingDirectory: "/"}) != ""; actual != expected {
			t.Errorf("cat %s is skipped: %t, expected %t", argument, actual, expected)
		}
	}
}

func TestFileNameInExcludeMatchesTheScript(t *testing.T) {
	policy := requireConfig(t, t.TempDir(), localText+"[recording]\nexclude = ['rotate.sh', '*.exp']").Recording
	for command, expected := range map[string]bool{"./rotate.sh": true, "expect /opt/rotate.exp": true, "./rotate.py": false, "./rotate.py login.exp rotate.sh": false} {
		if actual := policy.FindSkipReason(Script{Name: "rotate", Command: strings.Fields(command)}) != ""; actual != expected {
			t.Errorf("%s is skipped: %t, expected %t", command, actual, expected)
		}
	}
}
