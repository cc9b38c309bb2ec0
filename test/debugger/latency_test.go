package debugger_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var pageAddress = flag.String("page", "", "measure the latency of the running `reprise view` at this `address`")

// TestPageLatency is a measurement. It times, inside the page, each action up to the drawing of its result.
func TestPageLatency(t *testing.T) {
	if *pageAddress == "" {
		t.Skip("-page is not set")
	}
	page := openPage(t, *pageAddress)
	t.Logf("first paint: %.0f ms", evaluate[float64](page, `performance.getEntriesByType("resource").find((entry) => entry.name.includes("api/window")).responseEnd`))
	page.saveScreenshot("large-cause")
	measureKey := func(key string) time.Duration {
		milliseconds, err := chromedp.Run(page.ctx, chromedp.Evaluate[float64](`new Promise((resolve) => {
			const start = performance.now();
			document.body.dispatchEvent(new KeyboardEvent("keydown", { key: "`+key+`", bubbles: true }));
			new MutationObserver(() => document.body.ariaBusy === "false" && resolve(performance.now() - start)).observe(document.body, { attributes: true });
		})`, chromedp.EvalAwaitPromise))
		if err != nil {
			t.Fatal(err)
		}
		return time.Duration(milliseconds) * time.Millisecond
	}
	t.Logf("whole run: %v", measureKey("0"))
	page.saveScreenshot("large-whole-run")
	var latencies []time.Duration
	for level := range 22 {
		latencies = append(latencies, measureKey("+"), measureKey("ArrowRight"))
		if level == 12 || level == 16 {
			page.saveScreenshot("large-zoom-" + string(rune('a'+level)))
		}
	}
	slices.Sort(latencies)
	t.Logf("%d zooms and pans: median %v, maximum %v", len(latencies), latencies[len(latencies)/2], latencies[len(latencies)-1])
	t.Logf("scroll to new lanes: %v, %v", measureKey("ArrowDown"), measureKey("ArrowDown"))
}
