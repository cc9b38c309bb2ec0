package debugger_test

import (
	"fmt"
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

// delayExplanation returns another address of a view, at which the explanation waits for release.
func delayExplanation(t *testing.T, address string) (_ string, release func()) {
	target, err := url.Parse(address)
	if err != nil {
		t.Fatal(err)
	}
	released := make(chan struct{})
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if path.Base(request.In.URL.Path) == "why" {
			<-released
		}
		request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
	}})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(server.Close)
	t.Cleanup(release)
	return server.URL + target.Path, release
}

func testPageDetails(t *testing.T, cluster *testcluster.Cluster) {
	address := startView(t, cluster, "vlans-tuesday")
	page := openPage(t, address)
	if text := page.getText(".card .inferred"); !strings.Contains(text, "): ") {
		t.Errorf("the step's card says only %q, expected its evidence", text)
	}

	page.searchText(": 100")
	if text := page.getText("#search-panel"); !strings.Contains(text, "GET vlans") || strings.Contains(text, "recvfrom") {
		t.Errorf("the matches are %q, expected requests without the payloads of their replies", text)
	}

	page.runSteps(chromedp.Navigate(startView(t, cluster, "mtu-tuesday")))
	for index := range evaluate[int](page, `document.querySelectorAll("#explanation-panel .card").length`) {
		page.clickElement(fmt.Sprintf("#explanation-panel .card:nth-of-type(%d)", index+1))
		expected := evaluate[string](page, "location.href")
		page.runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(expected))
		if _, selectedTime, hasTime := strings.Cut(expected, "&time="); !hasTime ||
			!strings.HasSuffix(evaluate[string](page, "location.href"), "&time="+selectedTime) {
			t.Errorf("a reload of %s does not keep the time of step %d", expected, index+1)
		}
	}

	address, release := delayExplanation(t, address)
	if err := chromedp.Do(page.ctx, chromedp.Navigate(address)); err != nil {
		t.Fatal(err)
	}
	testcluster.WaitUntil(t, "the requests are drawn", func() bool { return strings.Contains(page.listTooltips(), "Request to ") })
	release()
	page.runSteps()
	page.requireText("#banner", "lost update")
}
