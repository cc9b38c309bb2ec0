package infer_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/analysis/infer"
)

const validConfig = `
[[service]]
name = "configdb"
addresses = ["10.0.0.5:6379", ":6380", "/run/redis.sock"]
protocol = "Redis"

[[edge]]
run = "nightly"
from = "a:1"
to = "b:2"

[[veto]]
rule = "Timing"
channel = "*:53"

[[trigger]]
channel = "*:5432"
key = "db.audit:id=1"

[[cache]]
channel = "api"
`

func loadText(t *testing.T, text string) (infer.Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), infer.ConfigFileName)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return infer.LoadConfig(path)
}

func TestValidConfig(t *testing.T) {
	config, err := loadText(t, "\ufeff"+strings.ReplaceAll(validConfig, "\n", "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	services, err := config.ListServices()
	if err != nil || len(services[0].Addresses) != 3 || services[0].Protocol.Name != "redis" || config.Edges[0].To != "b:2" {
		t.Errorf("services are %+v, %v", services, err)
	}
	for channel, expected := range map[string]bool{"10.0.0.2:53": true, "10.0.0.2:530": false} {
		if actual := config.Vetoes[0].MatchEdge(&infer.EdgeLabels{Channel: channel, Rule: infer.RuleTiming}); actual != expected {
			t.Errorf("the veto matches %s: %t, expected %t", channel, actual, expected)
		}
	}
	for label, expected := range map[[2]string]infer.Assumptions{
		{"10.0.0.1:5432", "db.audit:id=1[state]"}: infer.NoTrigger | infer.NoUnrecordedWriter, {"10.0.0.1:5432", "db.audit:id=12"}: 0, {"api", "/ports"}: infer.NoCache,
	} {
		if actual := config.ListRefuted(label[0], label[1]); actual != expected {
			t.Errorf("the configuration denies %q for %s, expected %q", actual, label, expected)
		}
	}
	if _, err := infer.LoadConfig(filepath.Join(t.TempDir(), "missing")); err != nil {
		t.Errorf("a missing file is an error: %v", err)
	}
}

func TestInvalidConfigNamesLineAndValue(t *testing.T) {
	for _, test := range []struct{ old, replacement, line, cause string }{
		{"10.0.0.5:6379", "db.example:6379", ":2:", `"db.example:6379"`},
		{"Redis", "memcached", ":2:", `"memcached"`},
		{"Redis", "line", ":2:", "line.command is required"},
		{`"Redis"`, `"redis"` + "\nline.error = 'E'", ":2:", `needs protocol = "line"`},
		{`"Redis"`, `"line"` + "\nline.command = [{kind = 'read', request = 'G', reply = 'V'}]", ":2:", "lacks a group"},
		{`"Redis"`, `"line"` + "\nline.command = [{kind = 'none', request = '(?P<name>.)'}]", ":2:", `group "name"`},
		{`"Redis"`, `"line"` + "\nline.command = [{kind = 'none', request = '('}]", ":2:", "missing closing )"},
		{`"Redis"`, `"line"` + "\nline.command = [{kind = 'get'}]", ":2:", `unknown kind "get"`},
		{`run = "nightly"`, "", ":7:", "run, from and to"},
		{"Timing", "clock", ":13:", `"clock"`},
		{"channel", "chanel", ":14:", "chanel"},
		{`channel = "*:5432"`, "", ":16:", "channel is required"},
	} {
		_, err := loadText(t, strings.Replace(validConfig, test.old, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), test.line) || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("with %q the error is %v, expected %s and %s", test.replacement, err, test.line, test.cause)
		}
	}
}

func FuzzLoadConfig(f *testing.F) {
	f.Add(validConfig)
	f.Fuzz(func(t *testing.T, text string) {
		if config, err := loadText(t, text); err == nil {
			if _, err := config.ListServices(); err != nil {
				t.Errorf("a validated configuration fails: %v", err)
			}
		}
	})
}
