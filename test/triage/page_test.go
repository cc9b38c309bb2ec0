package triage

import (
	"bufio"
	"fmt"
	"html"
	"os"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func startFailuresPage(t *testing.T, fleet *testcluster.Cluster) (url string) {
	t.Helper()
	view := fleet.NewCommand("view")
	output, _ := view.StdoutPipe()
	if err := view.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = view.Process.Signal(os.Interrupt)
		_ = view.Wait()
	})
	url, _ = bufio.NewReader(output).ReadString('\n')
	return strings.TrimSpace(url)
}

func recordFailure(fleet *testcluster.Cluster, run, name string) {
	fleet.RunCommand("record", "--required", "--run", run, "--name", name, "--",
		"sh", "-c", "echo error of "+name+" >&2; false")
}

// followLink opens the timeline of the group of a script, and returns its address and the explanation that it shows.
func followLink(t *testing.T, url, name string) (timelineURL, explanation string) {
	t.Helper()
	page, _ := fetchText(t, url)
	link := regexp.MustCompile(`href="([^"]+)">` + name + `<`).FindStringSubmatch(page)
	if link == nil {
		t.Fatalf("the page has no link to %s:\n%s", name, page)
	}
	_, timelineURL = fetchText(t, url+html.UnescapeString(link[1]))
	timelineURL, explained, _ := strings.Cut(timelineURL, "#why=")
	process, access, _ := strings.Cut(explained, ":")
	explanation, _ = fetchText(t, timelineURL+"api/why?process="+process+"&access="+access)
	return timelineURL, explanation
}

func TestLinkOfAGroupShowsItsOwnFailure(t *testing.T) {
	t.Parallel()
	fleet := testcluster.Start(t)
	recordFailure(fleet, "nightly", "first")
	recordFailure(fleet, "nightly", "second")
	url := startFailuresPage(t, fleet)
	requireOwnFailure := func(name string) {
		t.Helper()
		if _, explanation := followLink(t, url, name); !strings.Contains(explanation, `"failure":"`+name+":") {
			t.Errorf("the link of %s shows %s", name, explanation)
		}
	}
	requireOwnFailure("first")
	requireOwnFailure("second")
	fleet.RequireSuccess("rm", "nightly")
	recordFailure(fleet, "nightly", "third")
	requireOwnFailure("third")

	timelineURL, _ := followLink(t, url, "third")
	for index := range 8 {
		recordFailure(fleet, fmt.Sprint("other", index), "other")
		fetchText(t, fmt.Sprint(url, "timeline?run=other", index))
	}
	if run, _ := fetchText(t, timelineURL+"api/run"); !strings.Contains(run, `"third"`) {
		t.Errorf("after eight other timelines, the first answers %q", run)
	}
}

func TestPageOfFailuresSaysThatTheStoresDoNotAnswer(t *testing.T) {
	t.Parallel()
	fleet, path := testcluster.Start(t), t.TempDir()+"/passing.reprise"
	fleet.RequireSuccess("record", "--required", "--run", "passing", "--", "true")
	fleet.RequireSuccess("export", "passing", "-o", path)
	fleet.RequireSuccess("import", path)
	fleet.RequireSuccess("cluster", "down")
	url := startFailuresPage(t, fleet)
	for range 2 {
		page, _ := fetchText(t, url)
		if !strings.Contains(page, `role="alert"`) || strings.Contains(page, "No selected run") {
			t.Errorf("page:\n%s", page)
		}
	}
}

func TestTimelineOfAMarkedRunShowsTheMark(t *testing.T) {
	t.Parallel()
	fleet := testcluster.Start(t)
	fleet.RequireSuccess("record", "--required", "--run", "nightly", "--name", "sync", "--", "true")
	fleet.RequireSuccess("mark", "--failed", "nightly")
	_, timelineURL := fetchText(t, startFailuresPage(t, fleet)+"timeline?run=nightly")
	run, _ := fetchText(t, timelineURL+"api/run")
	explanation, _ := fetchText(t, timelineURL+"api/why")
	if !strings.Contains(run, `"sync"`) {
		t.Fatalf("the timeline answers %q", run)
	}
	var err error
	if !strings.Contains(run+explanation, "marked") {
		err = fmt.Errorf("the timeline lacks the mark, and its explanation is %s", explanation)
	}
	knownissue.ExpectFailure(t, "timeline-omits-mark", "lacks the mark", err)
}
