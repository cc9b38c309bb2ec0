package operations

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/testcluster"
)

func fetchPage(t *testing.T, address, path string) (status int, body string) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address + path)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

func TestDocumentedMetricsExist(t *testing.T) {
	home := testcluster.Start(t)
	_, agentMetrics := fetchPage(t, home.GetNode("agent").MetricsAddress, "/metrics")
	_, storeMetrics := fetchPage(t, home.GetNode("store1").MetricsAddress, "/metrics")
	manual, err := os.ReadFile("../../docs/operations.md")
	requireNoError(t, err)
	rules, err := os.ReadFile("../../packaging/prometheus/reprise-alerts.yml")
	requireNoError(t, err)
	text := string(manual) + strings.ReplaceAll(string(rules), "_bucket[", "[")
	names := regexp.MustCompile(`reprise_(agent|store)_\w+`).FindAllString(text, -1)
	if len(names) == 0 {
		t.Fatal("docs/operations.md names no metric")
	}
	for _, name := range names {
		if !strings.Contains(agentMetrics+storeMetrics, "# TYPE "+name+" ") {
			t.Errorf("no node exports %s", name)
		}
	}
}

func TestAgentHealthFollowsTheQuorum(t *testing.T) {
	home := testcluster.Start(t)
	address := home.GetNode("agent").MetricsAddress
	home.KillNode("store1")
	home.KillNode("store2")
	testcluster.WaitUntil(t, "the agent is not ready", func() bool {
		status, body := fetchPage(t, address, "/health")
		return status == http.StatusServiceUnavailable && strings.Contains(body, `"reason"`)
	})
	home.StartNodes()
	if status, body := fetchPage(t, address, "/health"); status != http.StatusOK {
		t.Errorf("status %d after a restart of the stores: %s", status, body)
	}
}

func TestLogsAreJSONLines(t *testing.T) {
	home := testcluster.Start(t)
	nodes := home.ListNodes()
	home.RequireSuccess("cluster", "down")
	for _, status := range nodes {
		log, err := os.ReadFile(cluster.GetLogPath(home.Home, status.Name))
		requireNoError(t, err)
		entries := testcluster.DecodeJSONLines[struct{ Msg, Node string }](t, string(log))
		if len(entries) == 0 || entries[len(entries)-1].Msg != "stopped" || entries[0].Node != status.Name {
			t.Errorf("log of %s: %+v", status.Name, entries)
		}
	}
}

// rate() is 0 for a series that first appears with the value 1.
func TestGapCountersStartAtZero(t *testing.T) {
	_, metrics := fetchPage(t, testcluster.Start(t).GetNode("agent").MetricsAddress, "/metrics")
	for _, kind := range []string{"overflow", "lost_tail", "refused", "unsupported_call", "concurrent_threads"} {
		if series := `reprise_agent_gaps_total{kind="` + kind + `"} 0`; !strings.Contains(metrics, series) {
			t.Errorf("a new agent lacks %s", series)
		}
	}
}
