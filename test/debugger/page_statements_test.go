package debugger_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise/internal/fleet/testcluster"
)

func (b *browser) searchText(text string) {
	b.t.Helper()
	evaluate[bool](b, `Object.assign(document.getElementById("search"), {value: "`+text+`"}).dispatchEvent(new Event("change"))`)
	b.runSteps()
}

func testPageDropsStaleContent(t *testing.T, cluster *testcluster.Cluster) {
	page := openPage(t, startView(t, cluster, "vlans-tuesday"))
	failure := page.getText("#explanation-panel h2")
	page.searchText("GET vlans:CHG")
	for _, key := range []string{"f", "Escape"} {
		page.clickElement("#search-panel .card")
		page.pressKey("w")
		if page.pressKey(key); page.getText("#explanation-panel h2") != failure {
			t.Errorf("after %s the page explains %q, expected %q", key, page.getText("#explanation-panel h2"), failure)
		}
	}

	page.pressKey("0")
	page.clickElement("#search-panel .card")
	for range 10 {
		page.pressKey("+")
	}
	if page.countPixels("selection") == 0 {
		t.Error("zooming moved the selection off the screen")
	}

	lane, _, _ := strings.Cut(failure, ":")
	if page.searchText(lane); evaluate[bool](page, `[...document.querySelectorAll("#search-panel mark")].some((mark) => mark.textContent.includes("GET"))`) {
		t.Error("the search for a lane keeps the earlier matches")
	}

	page.runSteps(chromedp.EmulateViewport(1200, 800))
	evaluate[bool](page, `(HTMLAnchorElement.prototype.click = () => {}, true)`)
	page.clickElement("#export")
	page.requireText("#notice", "Exported")
	evaluate[bool](page, `(URL.createObjectURL = () => { throw new Error("too large"); }, document.getElementById("export").click(), true)`)
	testcluster.WaitUntil(t, "the export fails", func() bool { return evaluate[bool](page, `document.getElementById("status").className === "failed"`) })
	if !evaluate[bool](page, `document.getElementById("notice").hidden && document.getElementById("status").clientWidth > 400`) {
		t.Error("after a failed export the page keeps its notice, or the error is too narrow")
	}
}

func testPageMarksWhatIsNotReplayed(t *testing.T, cluster *testcluster.Cluster) {
	cluster.RequireSuccess("record", "--required", "--run", "partial", "--name", "other", "true")
	running := cluster.NewCommand("record", "--required", "--run", "partial", "--name", "running", "--", "/bin/sh", "-c",
		`echo data >"$0"; read -r line <"$0"; echo started; read -r line; true`, filepath.Join(t.TempDir(), "input"))
	input, _ := running.StdinPipe() // it fails only after Start
	if err := running.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = input.Close(), running.Wait() })
	testcluster.WaitUntil(t, "the output is saved", func() bool { return strings.Contains(cluster.RunCommand("logs", "partial").Stdout, "started") })
	page := openPage(t, startView(t, cluster, "partial"))
	page.searchText("started")
	page.clickElement("#search-panel .card:last-of-type")
	page.pressKey("w")
	page.pressKey("r")
	const maxStepCount = 4
	for range maxStepCount {
		if !strings.Contains(page.getText("#replay-panel"), "gap") {
			page.pressKey(".")
		}
	}
	page.requireText("#replay-panel", "halted at a gap")
	requireContains(t, page.listTooltips(), "not replayed")
}
