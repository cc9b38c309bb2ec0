package triage

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/kvstore"
	"reprise/testbed/require"
	"reprise/testbed/stub"
)

// Only the script fetch of the run deploy identifies foreignSecret, which publish writes and the run audit reads.
// longSecret is cut in every summary. Only a pattern that is added after the failure identifies lateSecret.
const foreignSecret, lateSecret = "Zx81kQm4Tt7bVw29", "bwk_0123456789abcdef"

var longSecret = strings.Repeat("Hq7Lw2Rv9Nc4Yt6K", 8)

const auditScript = `redis-cli -p "$1" set cache "$API_TOKEN"
value=$(redis-cli -p "$1" get device)
[ -z "$value" ] || { echo "error: the device has refused $API_TOKEN and $2" >&2; exit 1; }
`

// commandsWithoutRecordedText print nothing that a script has handled. dap shows what debug does, to an editor.
var commandsWithoutRecordedText = []string{
	"agent", "cluster", "completion", "dap", "doctor", "help", "record", "rollout", "store", "version", "worker",
}

// listSecretCommands returns the command lines, in an order in which each can run. JSON stands for one without and
// one with --json, and BOTH for the selection of the failed script together with that of the other run.
func listSecretCommands(group string) []string {
	return []string{
		"ls JSON", "failures JSON", "failures " + group + " JSON", "why audit JSON", "diff audit deploy JSON",
		"dump BOTH JSON", "ps BOTH JSON", "logs BOTH JSON", "edges BOTH JSON", "peers audit JSON", "races BOTH JSON",
		"dump deploy JSON", "logs deploy JSON", "races --since 1h JSON", "history --since 1h --key * JSON",
		"history BOTH --key * JSON", "grep device deploy JSON", "grep cache --since 1h JSON", "replay BOTH JSON",
		"debug BOTH --batch -e continue -e why", "checkpoint audit", "verify audit JSON",
		"source audit -o checkout", "check audit --source checkout --junit check.xml --timeout 1s -v JSON",
		"explore deploy --junit explore.xml --timeout 1s -v JSON", "export BOTH -o part.reprise JSON",
		"seal incident --runs * JSON", "pin audit", "unpin audit", "mark --failed deploy", "failures JSON",
		"import part.reprise JSON", "rm incident",
	}
}

// requireNoSecret also searches the payloads of JSON, which are in base64.
func requireNoSecret(t *testing.T, source, text string, secrets ...string) {
	t.Helper()
	for _, encoded := range regexp.MustCompile(`[A-Za-z0-9+/]{12,}=*`).FindAllString(text, -1) {
		decoded, _ := base64.StdEncoding.DecodeString(encoded) // most matches are not base64
		text += "\n" + string(decoded)
	}
	for _, secret := range secrets {
		if index := strings.Index(text, secret[:12]); index >= 0 {
			t.Errorf("%s shows a secret: %.200q", source, text[max(index-100, 0):])
		}
	}
}

func recordRunsWithSecrets(t *testing.T, fleet *testcluster.Cluster, directory string) {
	t.Helper()
	server, err := kvstore.Start(stub.Config{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	_, port, _ := net.SplitHostPort(server.GetAddress())
	path := filepath.Join(directory, "audit.sh")
	require.NoError(t, os.WriteFile(path, []byte(auditScript), 0o600))
	for _, script := range [][]string{
		{"deploy", "fetch", foreignSecret, "sh", "-c", "echo $API_TOKEN"},
		{"deploy", "publish", "", "redis-cli", "-p", port, "set", "device", foreignSecret},
		{"audit", "check", longSecret, "sh", path, port, lateSecret},
	} {
		arguments := []string{"record", "--required", "--run", script[0], "--name", script[1], "--"}
		command := fleet.NewCommand(append(arguments, script[3:]...)...)
		command.Env = append(command.Env, "API_TOKEN="+script[2])
		if result := testcluster.CaptureResult(t, command); result.ExitStatus > 1 {
			t.Fatalf("%+v", result)
		}
	}
	testcluster.WaitUntil(t, "the index has the writer", func() bool {
		return strings.Contains(fleet.RunCommand("history", "--since", "1h", "--key", "device").Stdout, "publish@deploy")
	})
}

func TestNoCommandPageOrReportShowsASecret(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip(err)
	}
	var mutex sync.Mutex
	var reports bytes.Buffer
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		_, _ = io.Copy(&reports, request.Body) // the test waits for the content
	}))
	defer receiver.Close()
	fleet, directory := testcluster.Start(t, "[store]\nfailure_webhook = '"+receiver.URL+"'\n"), t.TempDir()
	recordRunsWithSecrets(t, fleet, directory)
	testcluster.WaitUntil(t, "a report", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		requireNoSecret(t, "the webhook", reports.String(), foreignSecret, longSecret)
		return strings.Contains(reports.String(), "has refused ***")
	})
	fleet.AppendConfig("[secrets]\npatterns = ['bwk_[0-9a-f]{16}']")
	checkPagesForSecrets(t, fleet)
	covered := append(slices.Clone(commandsWithoutRecordedText), "view")
	for _, line := range listSecretCommands(listGroups(t, fleet)[0].ID) {
		covered = append(covered, strings.Fields(line)[0])
		line = strings.ReplaceAll(line, "BOTH", "audit -p check -p publish@deploy")
		variants := []string{strings.TrimSuffix(line, "JSON"), strings.Replace(line, "JSON", "--json", 1)}
		for _, variant := range slices.Compact(variants) {
			checkCommandForSecrets(t, fleet, directory, variant)
		}
	}
	help := fleet.RequireSuccess("--help")
	for _, match := range regexp.MustCompile(`(?m)^  ([a-z]+)  +[A-Z]`).FindAllStringSubmatch(help, -1) {
		if !slices.Contains(covered, match[1]) {
			t.Errorf("the command %q is neither in listSecretCommands nor in commandsWithoutRecordedText", match[1])
		}
	}
	for _, name := range []string{"check.xml", "explore.xml"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		requireNoSecret(t, name, string(content), foreignSecret, longSecret, lateSecret)
	}
}

func checkCommandForSecrets(t *testing.T, fleet *testcluster.Cluster, directory, line string) {
	t.Helper()
	command := fleet.NewCommand(strings.Fields(line)...)
	command.Dir = directory
	result := testcluster.CaptureResult(t, command)
	if result.ExitStatus == 2 || result.ExitStatus > 3 {
		t.Errorf("%s: %+v", line, result)
	}
	requireNoSecret(t, line, result.Stdout+result.Stderr, foreignSecret, longSecret, lateSecret)
	switch name := strings.Fields(line)[0]; {
	case name == "source":
		require.NoError(t, os.WriteFile(filepath.Join(directory, "checkout", directory, "audit.sh"),
			[]byte(auditScript+"exit 0\n"), 0o600))
	case name == "export" && strings.HasSuffix(line, "--json") && !strings.Contains(result.Stdout, `"publish@deploy"`):
		t.Errorf("%s does not list the secret of the other run: %s", line, result.Stdout)
	}
}

func checkPagesForSecrets(t *testing.T, fleet *testcluster.Cluster) {
	t.Helper()
	for arguments, paths := range map[string][]string{
		"view": {""},
		"view audit -p check -p publish@deploy": {
			"api/run", "api/why", "api/search?text=device", "api/access?process=0&access=1",
			"api/perfetto?start=-3600000&end=3600000",
			"api/window?processes=0,1,2,3&bins=100&start=-3600000&end=3600000",
		},
	} {
		view := fleet.NewCommand(strings.Fields(arguments)...)
		output, _ := view.StdoutPipe()
		require.NoError(t, view.Start())
		url, _ := bufio.NewReader(output).ReadString('\n')
		for _, path := range paths {
			page, _ := fetchText(t, strings.TrimSpace(url)+path)
			if strings.HasPrefix(page, `{"error"`) || len(page) < 100 {
				t.Errorf("%s has answered %s with %q", arguments, path, page)
			}
			requireNoSecret(t, fmt.Sprint(arguments, " ", path), page, foreignSecret, longSecret, lateSecret)
		}
		_ = view.Process.Signal(os.Interrupt)
		require.NoError(t, view.Wait())
	}
}
