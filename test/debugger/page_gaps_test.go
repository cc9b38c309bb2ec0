package debugger_test

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise/internal/fleet/testcluster"
)

func TestPageReplaysUpToAGap(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	const script = `import ctypes, sys
for word in "first", "second": print(word + "-line", flush=True)
ctypes.CDLL(None).syscall(329, 0, 0, 0, -1)
print("third" + "-line", flush=True)
open(sys.argv[1])`
	cluster.RunCommand("record", "--required", "--run", "gap", "--",
		"/usr/bin/python3", "-c", script, filepath.Join(t.TempDir(), "absent"))
	page := openPage(t, startView(t, cluster, "gap"))
	page.pressKey(".")
	page.requireText("#notice", "cannot be reached", "starts at the beginning")
	page.requireText("#replay-panel", "is before access")

	page.searchText("-line")
	page.searchText("first-line")
	page.clickElement("#search-panel .card")
	page.pressKey("r")
	firstStop := page.getText("#replay-panel")
	page.searchText("third-line")
	page.clickElement("#search-panel .card")
	page.pressKey("r")
	page.requireText("#notice", "cannot be reached")
	page.requireText("#replay-panel", "halted at a gap")
	for range 8 {
		if page.pressKey(","); page.getText("#replay-panel") == firstStop {
			break
		}
	}
	page.requireText("#replay-panel", firstStop)
	page.clickElement("#play")
	testcluster.WaitUntil(t, "the replay has played up to the gap", func() bool {
		return strings.Contains(page.getText("#replay-panel"), "halted at a gap")
	})
}

func TestPageShowsTheGapsOfAQuota(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "[agent]\nscript_quota = '4MiB'")
	running := cluster.NewCommand("record", "--required", "--run", "quota", "--name", "job", "--", "/bin/sh", "-c",
		`echo started; head -c 8M /dev/urandom >/dev/null; echo finished; read -r line; /bin/true; :`)
	input, _ := running.StdinPipe()   // it fails only after Start
	output, _ := running.StdoutPipe() // as above
	if err := running.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(output, make([]byte, len("started\nfinished\n"))); err != nil {
		t.Fatal(err)
	}
	cluster.RequireSuccess("seal", "quota") // the agent has then read the events, and stopped the recording
	if _, err := input.Close(), running.Wait(); err != nil {
		t.Fatal(err)
	}
	page := openPage(t, startView(t, cluster, "quota"))
	page.requireText("#explanation-panel", "may be incomplete", "has a gap (overflow)")
	page.searchText("started")
	page.requireText("#search-panel", "may be incomplete")
	evaluate[bool](page, `!!fetch("api/run").then((reply) => reply.json())
		.then((run) => { window.starts = run.processes.map((process) => process.start); })`)
	testcluster.WaitUntil(t, "the run is read", func() bool { return evaluate[bool](page, "!!window.starts") })
	if starts := evaluate[[]float64](page, "window.starts"); len(starts) != 3 || starts[2] <= starts[0] {
		t.Errorf("the processes start at %v, expected the unrecorded child after its parent", starts)
	}
	requireContains(t, cluster.RequireSuccess("dump", "quota"), "ran unrecorded", "script_quota")
}

func testPageKeepsItsState(t *testing.T, cluster *testcluster.Cluster) {
	page := openPage(t, startView(t, cluster, "vlans-tuesday"))
	evaluate[bool](page, `(() => {
		const fetchReply = window.fetch, isReleased = new Promise((resolve) => { window.release = resolve; });
		window.fetch = async (url, options) => {
			if (url.includes("text=GET")) await isReleased;
			return fetchReply(url, options);
		};
		return ["GET", "audit failed"].every((value) =>
			Object.assign(document.getElementById("search"), {value}).dispatchEvent(new Event("change")));
	})()`)
	testcluster.WaitUntil(t, "the newer search has ended", func() bool { return page.getText("#search-panel") != "" })
	expected := page.getText("#search-panel")
	evaluate[bool](page, "!window.release()")
	if page.runSteps(); page.getText("#search-panel") != expected {
		t.Errorf("the late reply has replaced %q by %q", expected, page.getText("#search-panel"))
	}
	if !evaluate[bool](page, `parseInt(document.querySelector("#search-panel h2").textContent) ===
		document.querySelectorAll("#search-panel .card").length`) {
		t.Errorf("the heading %q lacks the number of matches", page.getText("#search-panel h2"))
	}

	page.runSteps(chromedp.EmulateViewport(1500, 400))
	page.clickElement("#explanation-panel .card")
	page.pressKey(".")
	evaluate[bool](page, `!document.querySelector("#access-panel button").focus()`)
	page.pressKey("]")
	if focused := evaluate[string](page, "document.activeElement.textContent"); focused != "Replay to here" {
		t.Errorf("the focus is on %.40q, expected the button that had it", focused)
	}
	const getLastCardTop = `document.querySelector("#explanation-panel .card:last-of-type").getBoundingClientRect().top`
	evaluate[bool](page, `!!document.querySelector("#explanation-panel .card:last-of-type").scrollIntoView()`)
	page.pressKey(".")
	if top := evaluate[float64](page, getLastCardTop); top < 0 || top > 400 {
		t.Errorf("after a step the last card is at %v, expected it in the window", top)
	}
}
