package debugger_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise/internal/fleet/testcluster"
)

// browser is a headless Chromium with one page of `reprise view`.
type browser struct {
	t   *testing.T
	ctx context.Context //nolint:containedctx // chromedp identifies the page by its context
}

// startView starts `reprise view` and returns its address.
func startView(t *testing.T, cluster *testcluster.Cluster, arguments ...string) string {
	t.Helper()
	command := newLongCommand(t, cluster, cluster.Binary, append([]string{"view"}, arguments...)...)
	output, err := command.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	address, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatalf("read the address from view: %v", err)
	}
	t.Cleanup(func() {
		if err := errors.Join(command.Process.Signal(os.Interrupt), command.Wait()); err != nil {
			t.Errorf("stop view: %v", err)
		}
	})
	return strings.TrimSpace(address)
}

func openPage(t *testing.T, address string) *browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatalf("%v; 'make test' installs it", err)
	}
	// chromedp creates the profile, since it alone waits for the children that write there after Chromium has exited.
	// The default timeouts for the start of Chromium and its children are too short for a loaded machine.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.StartTimeout(longTimeout), chromedp.Flag("ipc-connection-timeout", fmt.Sprint(longTimeout.Seconds())), chromedp.Flag("disable-gpu-watchdog", true),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-sync", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), longTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() {
		if err := chromedp.Cancel(ctx); err != nil {
			t.Logf("close the browser: %v", err)
		}
		cancelAllocator()
		cancelTimeout()
	})
	page := &browser{t, ctx}
	page.runSteps(chromedp.EmulateViewport(1500, 800), chromedp.Navigate(address))
	return page
}

// runSteps performs the steps and waits until the page has finished what they started.
func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
	// One evaluation reads both, since the page may start another task between two.
	const busyStatus = "busy"
	var status string
	testcluster.WaitUntil(b.t, "the page is idle", func() bool {
		status = evaluate[string](b, `document.body.ariaBusy === "false" ? document.querySelector("#status").innerText : "`+busyStatus+`"`)
		return status != busyStatus
	})
	if status != "" {
		b.t.Fatalf("the page reports %q", status)
	}
}

func evaluate[T any](b *browser, expression string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	if err != nil {
		b.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return value
}

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.runSteps(chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) getText(selector string) string {
	b.t.Helper()
	return evaluate[string](b, `document.querySelector("`+selector+`").textContent`)
}

func (b *browser) requireText(selector string, expectedTexts ...string) {
	b.t.Helper()
	requireContains(b.t, b.getText(selector), expectedTexts...)
}

// countPixels returns the number of pixels of the diagram that have a color of style.css.
func (b *browser) countPixels(colorName string) int {
	b.t.Helper()
	return evaluate[int](b, `(() => {
		const canvas = document.getElementById("diagram");
		const color = parseInt(getComputedStyle(canvas).getPropertyValue("--`+colorName+`").slice(1), 16);
		const pixels = new DataView(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
		let count = 0;
		for (let offset = 0; offset < pixels.byteLength; offset += 4) count += pixels.getUint32(offset) >>> 8 === color;
		return count;
	})()`)
}

// saveScreenshot writes NAME.png to the directory of -screenshots, if it is set.
func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(*screenshotDirectory+"/"+name+".png", image, 0o600)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
