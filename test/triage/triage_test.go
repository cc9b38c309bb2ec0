// Package triage tests failures, its reports, its rules and its page.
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
	"reprise/testbed/require"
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
	command := fleet.NewCommand(
		"record",
		"--required",
		"--run",
		run,
		"--",
		"sh",
		"-c",
		"/usr/bin/python3 "+path+" "+mode+" "+run+" >/dev/null 2>&1",
	)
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
	var groups []triage.Group
	testcluster.WaitUntil(t, "the starts are indexed", func() bool {
		groups = listGroups(t, fleet)
		return !slices.ContainsFunc(groups, func(group triage.Group) bool { return group.Rate == nil })
	})
	if len(groups) != 2 {
		t.Fatalf("groups: %+v", groups)
	}
	if login := groups[0]; login.Message != "PermissionError: <b>rejected ***" || login.Location != "push.py:6" ||
		login.ExampleRun != "lima" {
		t.Errorf("newest group: %+v", login)
	}
	if timeouts := groups[1]; timeouts.Count != 2 || timeouts.StartCount != 4 || timeouts.FormatRate() != "50%" ||
		timeouts.Script != "push" {
		t.Errorf("oldest group: %+v", timeouts)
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
	if page, _ := fetchText(
		t,
		url,
	); !strings.Contains(page, "&lt;b&gt;rejected ***") ||
		!strings.Contains(page, `href="timeline?run=berlin&amp;script=`) {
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
	if first.State != triage.StateNew || first.Run != "change" || !strings.Contains(first.Text, "rejected ***") ||
		strings.Contains(first.Message, password) {
		t.Errorf("first report: %+v", first)
	}
	recordPush(t, fleet, "known", "login")
	fleet.RequireSuccess("failures", "resolve", first.Group)
	if groups := listGroups(t, fleet); len(groups) != 1 || groups[0].State != triage.StateResolved {
		t.Fatalf("groups: %+v", groups)
	}
	fleet.KillNode("store1")
	recordPush(t, fleet, "recurrence", "login")
	if second := waitForReport(
		2,
	); second.State != triage.StateReopened || second.Run != "recurrence" ||
		second.Group != first.Group {
		t.Errorf("second report: %+v", second)
	}
}

func TestRuleMarksATracebackInAPipelineAndInAWorker(t *testing.T) {
	t.Parallel()
	fleet := testcluster.Start(t, "[[store.failure_rules]]\nscript = 'job-*'\noutput = '^Traceback'\n")
	const failing = `/usr/bin/python3 -c 'import os; raise ValueError("bad " + os.environ["DEVICE_PASSWORD"])'`
	startScript := func(run, name, commandLine string) (wait func()) {
		command := fleet.NewCommand("record", "--required", "--run", run, "--name", name, "--", "sh", "-c", commandLine)
		command.Env = append(command.Env, "DEVICE_PASSWORD="+password)
		input, _ := command.StdinPipe()
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		return func() { _, _ = input.Close(), command.Wait() }
	}
	startScript("other", "other", failing+" 2>&1 | tee /dev/null")()
	startScript("clean", "job-pipeline", "echo done | tee /dev/null")()
	startScript("pipeline", "job-pipeline", failing+" 2>&1 | tee /dev/null")()
	defer startScript("worker", "job-worker", failing+"; cat")()
	const catching = "/usr/bin/python3 -uc 'import sys, traceback\ntry: raise ValueError(\"bad ***\")\n" +
		"except ValueError: traceback.print_exc()\nsys.stdin.read()'"
	defer startScript("loop", "job-loop", catching)()
	var runs []string
	testcluster.WaitUntil(t, "three groups with a message", func() bool {
		runs = nil
		for _, group := range listGroups(t, fleet) {
			if group.Message == "ValueError: bad ***" && group.Count == 1 {
				runs = append(runs, group.ExampleRun)
			}
		}
		return len(runs) >= 3
	})
	slices.Sort(runs)
	listing := fleet.RequireSuccess("ls", "--failed", "--json")
	if !slices.Equal(runs, []string{"loop", "pipeline", "worker"}) || strings.Count(listing, "\n") != 3 {
		t.Errorf("the groups have the runs %q, expected loop, pipeline and worker. ls --failed:\n%s", runs, listing)
	}
	for _, run := range runs {
		explanation := fleet.RequireSuccess("why", run)
		if !strings.Contains(explanation, "| ValueError: bad ***") || !strings.Contains(explanation, "a failure rule") {
			t.Errorf("why %s does not explain the matched line:\n%s", run, explanation)
		}
	}
	if explanation := fleet.RequireSuccess("why", "other"); explanation != "" {
		t.Errorf("why explains a script that has no rule:\n%s", explanation)
	}
}

func TestMistakeInTheFileOfARunningStoreStopsNoReport(t *testing.T) {
	t.Parallel()
	reports := make(chan triage.Report, 8)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		reports <- testcluster.DecodeJSONLines[triage.Report](t, string(content))[0]
	}))
	defer receiver.Close()
	fleet := testcluster.Start(t, "[store]\nfailure_webhook = '"+receiver.URL+"'\n")
	script := fleet.NewCommand("record", "--required", "--", "sh", "-c",
		"echo; cat; echo error: refused k7xxxxxxxx >&2; exit 1")
	input, _ := script.StdinPipe()
	output, _ := script.StdoutPipe()
	require.NoError(t, script.Start())
	_, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	path := fleet.LoadConfig().GetFilePath()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, os.WriteFile(path, content, 0o600)) }()
	require.NoError(t, os.WriteFile(path,
		append(slices.Clone(content), "\nmisspelled = 1\n[secrets]\npatterns = ['k7x+']\n"...), 0o600))
	_, _ = input.Close(), script.Wait()
	testcluster.WaitUntil(t, "a report", func() bool { return len(reports) > 0 })
	if report := <-reports; report.Message != "error: refused ***" {
		t.Errorf("the report is %+v, expected the script's message", report)
	}
}
