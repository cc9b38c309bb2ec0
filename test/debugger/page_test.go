package debugger_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise/internal/fleet/testcluster"
)

func testPage(t *testing.T, cluster *testcluster.Cluster) {
	page := openPage(t, startView(t, cluster, "vlans-tuesday"))
	page.saveScreenshot("timeline")
	page.requireText("#banner", "lost update", "after a stale read")
	page.requireText("#explanation-panel", "audit failed", "allocate_vlan.py:31", "inferred")
	if page.countPixels("inferred") == 0 || page.countPixels("write") == 0 {
		t.Error("the diagram shows no inferred edge or no write")
	}

	page.clickElement("#step-forward")
	page.requireText("#replay-panel", "is before access", "allocate_vlan.py:27")
	firstStop := page.getText("#replay-panel")
	page.clickElement("#step-forward")
	if page.getText("#replay-panel") == firstStop {
		t.Errorf("Step left the replay at %q", firstStop)
	}
	page.clickElement("#step-backward")
	page.requireText("#replay-panel", "allocate_vlan.py:27")

	page.clickElement("#explanation-panel .card:nth-of-type(4)")
	page.requireText("#access-panel", "SET vlans:CHG-4711", `*3\r\n$3\r\nSET`)
	page.clickElement("#access-panel button")
	page.requireText("#replay-panel", "allocate_vlan.py:31")
	page.saveScreenshot("replay")

	page.runSteps(chromedp.SendKeys(chromedp.CSS("#search"), "AUDIT\r"))
	page.requireText("#search-panel", "rollout:", "audit failed")
	page.runSteps(chromedp.SetValue(chromedp.CSS("#search"), ""), chromedp.SendKeys(chromedp.CSS("#search"), "rollout\r"))
	if text := page.getText("#search-panel"); strings.Contains(text, "rollout.py") {
		t.Errorf("the name of a lane was searched for in the payloads: %q", text)
	}
	page.clickElement("#show-all")
	page.saveScreenshot("whole-run")
	page.clickElement("#play")
	for stop := ""; !strings.HasPrefix(stop, "The replay has ended"); {
		previous := stop
		testcluster.WaitUntil(t, "the replay moves", func() bool { stop = page.getText("#replay-panel"); return stop != previous })
	}
	page.requireText("#replay-panel", "rollout exited with 1")

	for run, expected := range map[string]string{"mtu-tuesday": "half-applied change", "drain-tuesday": "two hidden components", "vlans-monday": ""} {
		page.runSteps(chromedp.Navigate(startView(t, cluster, run)))
		page.saveScreenshot(run)
		page.requireText("#banner", expected)
	}
}
