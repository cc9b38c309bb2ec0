// Package triage tests failures, its reports and its page, and rm with filters.
package triage

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"reprise/internal/debug/triage"
	"reprise/internal/fleet/testcluster"
)

const password = "hunter2-hunter2"

const pushScript = `import os, sys
def push(mode, device):
    if mode == "timeout":
        raise TimeoutError(f"{device} gave no prompt in {os.getpid()} ms")
    if mode == "login":
        raise PermissionError("<b>rejected " + os.environ["DEVICE_PASSWORD"])
push(*sys.argv[1:])
`

func recordPush(t *testing.T, fleet *testcluster.Cluster, run, mode string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "push.py")
	if err := os.WriteFile(path, []byte(pushScript), 0o600); err != nil {
		t.Fatal(err)
	}
	command := fleet.NewCommand("record", "--required", "--run", run, "--", "sh", "-c", "/usr/bin/python3 "+path+" "+mode+" "+run+" >/dev/null 2>&1")
	command.Env = append(command.Env, "DEVICE_PASSWORD="+password)
	if result := testcluster.CaptureResult(t, command); result.ExitStatus > 1 {
		t.Fatalf("%+v", result)
	}
}

func listGroups(t *testing.T, fleet *testcluster.Cluster) []triage.Group {
	t.Helper()
	return testcluster.DecodeJSONLines[triage.Group](t, fleet.RequireSuccess("failures", "--json"))
}

func fetchText(t *testing.T, url string) (text, finalURL string) {
	t.Helper()
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body), response.Request.URL.String()
}

func TestRareErrorHasItsOwnGroupAmongTimeouts(t *testing.T) {
	t.Parallel()
	fleet := testcluster.Start(t)
	for _, start := range [][2]string{{"berlin", "timeout"}, {"oslo", "timeout"}, {"rome", "pass"}, {"lima", "login"}} {
		recordPush(t, fleet, start[0], start[1])
	}
	fleet.RequireSuccess("seal", "incident", "--runs", "*")
	groups := listGroups(t, fleet)
	if len(groups) != 2 {
		t.Fatalf("groups: %+v", groups)
	}
	if login := groups[0]; login.Message != "PermissionError: <b>rejected ***" || login.Location != "push.py:6" || login.ExampleRun != "lima" {
		t.Errorf("newest group: %+v", login)
	}
	if timeouts := groups[1]; timeouts.Count != 2 || timeouts.StartCount != 4 || timeouts.FormatRate() != "50%" || timeouts.Script != "push" {
		t.Errorf("oldest group: %+v", timeouts)
	}
	if listing := fleet.RequireSuccess("ls", "--failed"); !strings.Contains(listing, "exited with 1 at push.py:6: PermissionError: <b>rejected ***") {
		t.Errorf("ls --failed:\n%s", listing)
	}
	checkPage(t, fleet)
}

func checkPage(t *testing.T, fleet *testcluster.Cluster) {
	t.Helper()
	view := fleet.NewCommand("view")
	output, _ := view.StdoutPipe()
	if err := view.Start(); err != nil {
		t.Fatal(err)
	}
	url, _ := bufio.NewReader(output).ReadString('\n')
	url = strings.TrimSpace(url)
	if page, _ := fetchText(t, url); !strings.Contains(page, "&lt;b&gt;rejected ***") || !strings.Contains(page, `href="timeline?run=berlin"`) {
		t.Errorf("page:\n%s", page)
	}
	_, timelineURL := fetchText(t, url+"timeline?run=berlin")
	if run, _ := fetchText(t, timelineURL+"api/run"); !strings.Contains(run, `"berlin"`) {
		t.Errorf("timeline at %s: %s", timelineURL, run)
	}
	if page, _ := fetchText(t, strings.TrimSuffix(url, "/")+"x/"); strings.Contains(page, "berlin") {
		t.Error("the page is served with a wrong token")
	}
	_ = view.Process.Signal(os.Interrupt)
	if err := view.Wait(); err != nil {
		t.Error(err)
	}
}

func TestStoresReportNewAndReopenedGroups(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var reports []triage.Report
	isUp := false
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var report triage.Report
		if json.NewDecoder(request.Body).Decode(&report) != nil || !isUp {
			isUp = true
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else if !slices.ContainsFunc(reports, func(earlier triage.Report) bool { return earlier.ID == report.ID }) {
			reports = append(reports, report)
		}
	}))
	defer receiver.Close()
	waitForReport := func(count int) (last triage.Report) {
		testcluster.WaitUntil(t, "a report", func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			if len(reports) >= count {
				last = reports[count-1]
			}
			return len(reports) >= count
		})
		return last
	}
	fleet := testcluster.Start(t, "[store]\nfailure_webhook = '"+receiver.URL+"'\n")
	// The run goes on, so nothing seals it.
	bystander := fleet.NewCommand("record", "--run", "change", "--", "cat")
	input, _ := bystander.StdinPipe()
	if err := bystander.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = input.Close(), bystander.Wait() }()
	recordPush(t, fleet, "change", "login")
	first := waitForReport(1)
	if first.State != triage.StateNew || first.Run != "change" || !strings.Contains(first.Text, "rejected ***") || strings.Contains(first.Message, password) {
		t.Errorf("first report: %+v", first)
	}
	recordPush(t, fleet, "known", "login")
	fleet.RequireSuccess("failures", "resolve", first.Group)
	if groups := listGroups(t, fleet); len(groups) != 1 || groups[0].State != triage.StateResolved {
		t.Fatalf("groups: %+v", groups)
	}
	fleet.KillNode("store1")
	recordPush(t, fleet, "recurrence", "login")
	if second := waitForReport(2); second.State != triage.StateReopened || second.Run != "recurrence" || second.Group != first.Group {
		t.Errorf("second report: %+v", second)
	}
}

func TestRmWithFiltersRemovesOnlyWhatTheyName(t *testing.T) {
	t.Parallel()
	fleet := testcluster.Start(t)
	for _, start := range [][2]string{{"berlin", "timeout"}, {"pinned", "timeout"}, {"both", "timeout"}, {"both", "login"}, {"rome", "pass"}} {
		recordPush(t, fleet, start[0], start[1])
	}
	fleet.RequireSuccess("pin", "pinned")
	for _, arguments := range [][]string{
		{"rm"}, {"rm", "--failed", "--host", ""}, {"rm", "--until", " "}, {"rm", "rome", "--failed"}, {"rm", "rome", "--dry-run"},
	} {
		if result := fleet.RunCommand(arguments...); result.ExitStatus != 2 {
			t.Errorf("%q: %+v", arguments, result)
		}
	}
	group := listGroups(t, fleet)[1].ID
	for remainingCount, flag := 4, "--dry-run=true"; remainingCount >= 3; remainingCount, flag = remainingCount-1, "--dry-run=false" {
		if output := fleet.RequireSuccess("rm", "--group", group, flag); output != "berlin\n" {
			t.Errorf("%s printed %q", flag, output)
		}
		if listing := fleet.RequireSuccess("ls", "--json"); strings.Count(listing, "\n") != remainingCount {
			t.Errorf("after %s:\n%s", flag, listing)
		}
	}
}

func TestRmOfAnImportKeepsTheStoredRun(t *testing.T) {
	t.Parallel()
	fleet := testcluster.Start(t)
	recordPush(t, fleet, "berlin", "timeout")
	group, exportPath := listGroups(t, fleet)[0].ID, filepath.Join(t.TempDir(), "berlin.reprise")
	fleet.RequireSuccess("export", "berlin", "-o", exportPath)
	fleet.RequireSuccess("import", exportPath)
	recordPush(t, fleet, "berlin", "login")
	fleet.RequireSuccess("rm", "--group", group)
	if listing := fleet.RequireSuccess("ls"); !strings.Contains(listing, "\nberlin ") || strings.Contains(listing, "imported") {
		t.Errorf("expected the stored run, which has another group too, and no import:\n%s", listing)
	}
}
