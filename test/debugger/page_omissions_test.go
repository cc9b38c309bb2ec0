package debugger_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise/internal/fleet/testcluster"
)

func testPageShowsWhatItOmits(t *testing.T, cluster *testcluster.Cluster) {
	page := openPage(t, startView(t, cluster, "vlans-tuesday"))
	page.runSteps(chromedp.SendKeys(chromedp.CSS("#search"), "Zq7vK2pXw9\r"))
	if address := evaluate[string](page, "location.hash"); strings.Contains(address, "Zq7") {
		t.Errorf("the address %s holds searched text that the page does not show", address)
	}

	evaluate[bool](page, `Object.assign(document.getElementById("search"), {value: "x".repeat(2000)}).dispatchEvent(new Event("change"))`)
	testcluster.WaitUntil(t, "the search fails", func() bool { return evaluate[bool](page, `document.body.ariaBusy === "false"`) })
	evaluate[bool](page, `document.body.dispatchEvent(new KeyboardEvent("keydown", {key: "+", bubbles: true}))`)
	page.requireText("#status", "2000 bytes")

	evaluate[bool](page, `!!import(new URL("panels.js", document.querySelector("script").src)).then((panels) => {
		const indexes = [...Array(50).keys()];
		panels.showMatches(indexes.map((index) => ({location: "a:" + index, text: "x"})), "x", "all processes");
		panels.showReplayStop({current: 40, stack: [], positions: indexes.map((process) => ({process, time: 1, description: "script" + process}))});
		window.hasPanels = true;
	})`)
	testcluster.WaitUntil(t, "the panels are shown", func() bool { return evaluate[bool](page, "!!window.hasPanels") })
	page.requireText("#search-panel", "There may be more")
	page.requireText("#replay-panel", "script40", "and 37 more")
}
