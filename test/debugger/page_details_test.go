package debugger_test

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise/internal/fleet/testcluster"
)

// interceptView returns an address of a view at which intercept precedes each request to api/NAME, and may answer it.
func interceptView(t *testing.T, address, name string, intercept func(http.ResponseWriter) (isAnswered bool)) string {
	target, err := url.Parse(address)
	if err != nil {
		t.Fatal(err)
	}
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
	}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path.Base(request.URL.Path) != name || !intercept(writer) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL + target.Path
}

// delayView is interceptView for requests that wait for release.
func delayView(t *testing.T, address, name string) (_ string, release func()) {
	isReleased := make(chan struct{})
	address = interceptView(t, address, name, func(http.ResponseWriter) bool { <-isReleased; return false })
	release = sync.OnceFunc(func() { close(isReleased) })
	t.Cleanup(release)
	return address, release
}

func (b *browser) waitUntil(condition string) {
	b.t.Helper()
	testcluster.WaitUntil(b.t, condition, func() bool { return evaluate[bool](b, "Boolean("+condition+")") })
}

// runScript does not wait for what the script starts. In it, $ finds an element.
func (b *browser) runScript(script string) {
	b.t.Helper()
	evaluate[bool](b, `(($) => { `+script+`; return true; })((selector) => document.querySelector(selector))`)
}

func (b *browser) searchFor(text string) {
	b.t.Helper()
	b.runSteps(chromedp.SendKeys(chromedp.CSS("#search"), text+"\r"))
}

func testPageDetails(t *testing.T, cluster *testcluster.Cluster) {
	race := startView(t, cluster, "vlans-tuesday")
	shared := openPage(t, race)
	for name, test := range map[string]func(*browser){
		"EvidenceNeedsNoMouse":       testEvidenceNeedsNoMouse,
		"BackToTheFailure":           testBackToTheFailure,
		"ZoomKeepsTheSelection":      testZoomKeepsTheSelection,
		"SearchListsAReplyOnce":      testSearchListsAReplyOnce,
		"RefusedExportIsReadable":    func(page *browser) { testRefusedExportIsReadable(page, race) },
		"SecondMoveFollowsTheFirst":  func(page *browser) { testSecondMoveFollowsTheFirst(page, race) },
		"LanesPrecedeTheExplanation": func(page *browser) { testLanesPrecedeTheExplanation(page, race) },
		"ReloadKeepsATimeout":        func(page *browser) { testReloadKeepsATimeout(page, startView(page.t, cluster, "mtu-tuesday")) },
		"ShellScript":                func(page *browser) { testShellScript(page, cluster) },
	} {
		t.Run(name, func(t *testing.T) {
			page := &browser{t, shared.ctx}
			page.runSteps(chromedp.EmulateViewport(1500, 800), chromedp.Navigate("about:blank"), chromedp.Navigate(race))
			test(page)
		})
	}
}

func testEvidenceNeedsNoMouse(page *browser) {
	page.clickElement("#run-name") // a headless window has no focus before its first input, and so sends no focus event
	page.runScript(`$(".card:has(.inferred)").focus()`)
	page.saveScreenshot("evidence")
	requireContains(page.t, evaluate[string](page, `document.querySelector("#tooltip:not([hidden])")?.innerText ?? ""`), "(inferred, ")
	if text := page.getText(".card .inferred"); !strings.Contains(text, "): ") {
		page.t.Errorf("the step's card says only %q", text)
	}
}

func testBackToTheFailure(page *browser) {
	expected := page.getText("#explanation-panel")
	for _, control := range []string{"#explanation-panel .back", "#show-cause"} {
		page.clickElement("#explanation-panel .card")
		page.pressKey("w")
		page.requireText("#explanation-panel", "Back to the failure")
		page.clickElement(control)
		if actual := page.getText("#explanation-panel"); actual != expected {
			page.t.Errorf("after %s the explanation is %q, expected %q", control, actual, expected)
		}
	}
}

func testZoomKeepsTheSelection(page *browser) {
	page.clickElement("#explanation-panel .card")
	for range 5 {
		page.pressKey("+")
	}
	if page.countPixels("selection") == 0 {
		page.t.Error("the selection is not visible")
	}
}

func testSearchListsAReplyOnce(page *browser) {
	page.searchFor(": 100")
	cardCount := evaluate[int](page, `document.querySelectorAll("#search-panel .card").length`)
	page.requireText("#search-panel", fmt.Sprintf("%d matches in all", cardCount), "GET vlans")
	if text := page.getText("#search-panel"); strings.Contains(text, "recvfrom") {
		page.t.Errorf("the reply is listed as a request and as a payload: %q", text)
	}
}

func testRefusedExportIsReadable(page *browser, address string) {
	var first sync.Once
	address = interceptView(page.t, address, "perfetto", func(writer http.ResponseWriter) bool {
		isRefused := true
		first.Do(func() { isRefused = false })
		if isRefused {
			http.Error(writer, "the window has too many accesses", http.StatusBadRequest)
		}
		return isRefused
	})
	page.runSteps(chromedp.EmulateViewport(1200, 700), chromedp.Navigate(address))
	page.runScript(`HTMLAnchorElement.prototype.click = () => {}`)
	page.clickElement("#export")
	page.requireText("#notice", "Exported")
	page.runScript(`$("#export").click()`)
	page.waitUntil(`document.querySelector("#status.failed")`)
	page.saveScreenshot("error")
	width := evaluate[float64](page, `(({ left, right }) => Math.min(right, document.querySelector("aside").offsetLeft) - left)(
		document.querySelector("#status").getBoundingClientRect())`)
	if notice := page.getText("#notice"); width < 500 || notice != "" {
		page.t.Errorf("the error is %.0f px wide, beside the notice %q", width, notice)
	}
}

func testSecondMoveFollowsTheFirst(page *browser, address string) {
	address, release := delayView(page.t, address, "replay")
	page.runSteps(chromedp.Navigate(address))
	page.runScript(`for (const number of [1, 4]) {
		$("#explanation-panel .card:nth-of-type(" + number + ")").click();
		document.body.dispatchEvent(new KeyboardEvent("keydown", { key: "r", bubbles: true }));
	}`)
	release()
	page.runSteps()
	page.requireText("#replay-panel", "allocate_vlan.py:31")
}

func testLanesPrecedeTheExplanation(page *browser, address string) {
	address, release := delayView(page.t, address, "why")
	if err := chromedp.Do(page.ctx, chromedp.Navigate(address)); err != nil {
		page.t.Fatal(err)
	}
	testcluster.WaitUntil(page.t, "the requests are drawn", func() bool { return strings.Contains(page.listTooltips(), "Request to ") })
	release()
	page.runSteps()
	page.requireText("#banner", "lost update")
}

func testReloadKeepsATimeout(page *browser, address string) {
	page.runSteps(chromedp.Navigate(address))
	for number := range evaluate[int](page, `document.querySelectorAll("#explanation-panel .card").length`) {
		page.clickElement(fmt.Sprintf("#explanation-panel .card:nth-of-type(%d)", number+1))
		expected := page.findPixels("selection")
		page.runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(evaluate[string](page, "location.href")))
		if actual := page.findPixels("selection"); math.Abs(actual.MeanX-expected.MeanX) > 5 {
			page.t.Errorf("the highlight of step %d is at %+v after a reload, expected %+v", number+1, actual, expected)
		}
	}
}

func testShellScript(page *browser, cluster *testcluster.Cluster) {
	const script = `for number in {1..60}; do echo "port $number"; done; [ -e "$0/ready" ]; /bin/true; :`
	cluster.RequireSuccess("record", "--run", "ports", "--", "bash", "-c", script, page.t.TempDir())
	page.runSteps(chromedp.Navigate(startView(page.t, cluster, "ports")))
	page.runScript(`fetch("api/window?start=0&end=1e6&processes=0&bins=1").then((response) => response.json()).then(({ lanes }) => {
		window.cloneMark = lanes[0].marks.find((mark) => mark.call === "clone");
	})`)
	page.waitUntil("window.cloneMark")
	if label := evaluate[string](page, `window.cloneMark.label ?? ""`); label != "" {
		page.t.Errorf("the clone has the label %q", label)
	}
	page.searchFor("port ")
	page.requireText("#search-panel h2", "The first 50 matches")
	page.requireText("#search-panel h2 + p", "There may be more")
}
