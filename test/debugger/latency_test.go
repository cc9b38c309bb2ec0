package debugger_test

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var debugCommand = flag.String("debug", "", "measure the latency of stepping at the prompt of this `command`, which has --until")

var debugStepCount = flag.Int("steps", 200, "with -debug, the `number` of steps back of each kind")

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

// TestStepLatency is a measurement. It steps by access and by line without pauses.
func TestStepLatency(t *testing.T) {
	words, stepCount := strings.Fields(*debugCommand), *debugStepCount
	if len(words) == 0 {
		t.Skip("-debug is not set")
	}
	command := exec.CommandContext(t.Context(), words[0], words[1:]...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(output)
	measureCommand := func(line string) time.Duration {
		start := time.Now()
		fmt.Fprintf(input, "%s\nbreakpoints\n", line)
		for lines.Scan() {
			if lines.Text() == "No breakpoints." {
				return time.Since(start).Round(time.Millisecond)
			}
		}
		t.Fatalf("the debugger ended during %q: %v", line, command.Wait())
		return 0
	}
	t.Logf("first stop: %v", measureCommand(""))
	t.Logf("step forward: %v", measureCommand("next"))
	for _, line := range []string{"reverse-next", "reverse-step", "reverse-next-line", "next-line"} {
		var latencies []time.Duration
		for range stepCount {
			latencies = append(latencies, measureCommand(line))
		}
		slices.Sort(latencies)
		t.Logf("%s, %d times: median %v, p99 %v, maximum %v", line, stepCount, latencies[stepCount/2], latencies[(stepCount-1)*99/100], latencies[stepCount-1])
	}
	t.Logf("step back by 20: %v", measureCommand("reverse-next 20"))
	if err := errors.Join(input.Close(), command.Wait()); err != nil {
		t.Error(err)
	}
}
