package debugger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise/internal/fleet/testcluster"
)

func (b *browser) pressKey(key string) {
	b.t.Helper()
	evaluate[bool](b, `document.body.dispatchEvent(new KeyboardEvent("keydown", {key: "`+key+`", bubbles: true}))`)
	b.runSteps()
}

// listTooltips points at every few pixels of the diagram, and returns the distinct tooltips, one on each line.
func (b *browser) listTooltips() string {
	b.t.Helper()
	return evaluate[string](b, `(() => {
		const [canvas, tooltip, texts] = [document.getElementById("diagram"), document.getElementById("tooltip"), new Set()];
		const box = canvas.getBoundingClientRect();
		for (let x = 0; x < box.width; x += 6) for (let y = 0; y < box.height; y += 6) {
			canvas.dispatchEvent(new PointerEvent("pointermove", {clientX: box.x + x, clientY: box.y + y}));
			texts.add(tooltip.textContent);
		}
		return [...texts].join("\n");
	})()`)
}

func testPageKeepsOneReplayForEachTab(t *testing.T, cluster *testcluster.Cluster) {
	address := startView(t, cluster, "vlans-tuesday")
	page, other := openPage(t, address), openPage(t, address)
	var expectedStops []string
	for range 3 {
		other.clickElement("#step-forward")
		expectedStops = append(expectedStops, other.getText("#replay-panel"))
	}
	for index, expected := range expectedStops {
		page.clickElement("#step-forward")
		if actual := page.getText("#replay-panel"); actual != expected {
			t.Fatalf("stop %d is %q, expected %q", index, actual, expected)
		}
		// Neither another tab's move, nor an explanation of other scripts, nor scrolling affects the next step.
		other.clickElement("#step-forward")
		for _, key := range []string{"]", "j", "w", "ArrowDown"} {
			page.pressKey(key)
		}
	}
	if notice := page.getText("#notice"); notice != "" {
		t.Errorf("the page says %q", notice)
	}
}

func testPageSearchKeyboardAndReload(t *testing.T, cluster *testcluster.Cluster) {
	page := openPage(t, startView(t, cluster, "vlans-tuesday"))
	requireContains(t, page.listTooltips(), "took effect before", "(inferred, ", "Request to ")

	page.runSteps(chromedp.SendKeys(chromedp.CSS("#search"), "get vlans:CHG\r"))
	page.requireText("#search-panel mark", "GET vlans:CHG")
	page.clickElement("#search-panel .card")
	page.requireText("#access-panel mark", "GET vlans:CHG")
	if page.countPixels("match") == 0 || page.countPixels("selection") == 0 {
		t.Error("the diagram marks no match or no selection")
	}
	page.saveScreenshot("search")

	first := page.getText("#access-panel h2")
	page.pressKey("]")
	second := page.getText("#access-panel h2")
	page.pressKey("[")
	if actual := page.getText("#access-panel h2"); second == first || actual != first {
		t.Errorf("the keys moved from %s to %s and back to %s", first, second, actual)
	}
	page.pressKey("j")
	process, _, _ := strings.Cut(first, ":")
	if actual := page.getText("#access-panel h2"); strings.HasPrefix(actual, process+":") {
		t.Errorf("j moved from %s to %s", first, actual)
	}

	page.pressKey("w")
	page.pressKey("+")
	describeView := func() string {
		return evaluate[string](page, `location.hash + document.querySelector("aside").textContent`)
	}
	expected := describeView()
	requireContains(t, expected, "start=", "access=", "why=", "search=")
	page.runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(evaluate[string](page, "location.href")))
	if actual := describeView(); actual != expected {
		t.Errorf("the reloaded view is\n%s\nexpected\n%s", actual, expected)
	}
}

func testPageWithManyLongNames(t *testing.T, cluster *testcluster.Cluster) {
	const scriptCount, prefix = 20, "synchronize-interface-descriptions-of-datacenter-frankfurt-row-"
	for index := range scriptCount {
		cluster.RequireSuccess("record", "--required", "--run", "many", "--name", fmt.Sprint(prefix, index), "echo")
	}
	page := openPage(t, startView(t, cluster, "many"))
	page.saveScreenshot("long-names")
	requireContains(t, page.listTooltips(), prefix+"1 on ")
	evaluate[bool](page, `(URL.createObjectURL = (blob) => { blob.text().then((text) => { window.exported = text; }); return "#"; },
		HTMLAnchorElement.prototype.click = () => {}, true)`)
	page.clickElement("#export")
	page.requireText("#notice", fmt.Sprintf("all %d processes", scriptCount))
	testcluster.WaitUntil(t, "the export is read", func() bool { return evaluate[bool](page, "Boolean(window.exported)") })
	if count := strings.Count(evaluate[string](page, "window.exported"), `"process_name"`); count != scriptCount {
		t.Errorf("the export has %d processes, expected %d", count, scriptCount)
	}
}
