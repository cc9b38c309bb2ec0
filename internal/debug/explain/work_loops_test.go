package explain

import (
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func formatWorkerTraceback(exception string) string {
	return "Traceback (most recent call last):\n  File \"worker.py\", line 7, in <module>\n" + exception + "\n"
}

// addReadLoop reads the key limit six times, after writer has set it.
func addReadLoop(worker, writer script) {
	writer.setSecond(1).asRedisClient().WriteKey("limit", "2")
	client := worker.setSecond(2).asRedisClient()
	for index := range 6 {
		worker.sleepUntil(2.1 + float64(index)/10)
		client.ReadKey("limit", "2")
	}
}

func TestLoopThatEndsWithAnErrorOnAValueIsNoProbableTimeout(t *testing.T) {
	endWith := func(exception string) func(a, b, c script) {
		return func(a, b, _ script) {
			addReadLoop(a, b)
			a.WritePayload(2, formatWorkerTraceback(exception)).ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"error of the interpreter": {endWith("ZeroDivisionError: division by zero"), "", "Probable cause: timeout"},
		"error of the script":      {endWith("RuntimeError: still limited"), "Probable cause: timeout", ""},
	})
}

func TestWorkerThatGoesOnHasNotGivenUp(t *testing.T) {
	log := eventtest.NewLog()
	worker := addScript(log, "worker")
	addReadLoop(worker, addScript(log, "writer"))
	worker.WritePayload(2, formatWorkerTraceback("ZeroDivisionError: division by zero"))
	report := causal.AccessID{Process: worker.Index, Number: worker.AccessCount}
	worker.sleepUntil(5).ExitProcess(0)
	var output strings.Builder
	inspecttest.RequireValue(newTestExplainer(t, log).ExplainAccess(t.Context(), report)).WriteText(&output, "run")
	if text := output.String(); strings.Contains(text, "gave up") || !strings.Contains(text, "ZeroDivisionError") {
		t.Errorf("expected the error and no timeout in:\n%s", text)
	}
}

func TestWaitThatGotItsElementIsNoTimeout(t *testing.T) {
	runTimedTests(t, map[string]timedTest{"pop": {func(a, _, _ script) {
		client := a.setSecond(2).asRedisClient()
		for index := range 6 {
			a.sleepUntil(2.1 + float64(index)/10)
			client.SendCommand("$-1\r\n", "LPOP", "jobs")
		}
		a.sleepUntil(2.7)
		client.SendCommand("$3\r\nbad\r\n", "LPOP", "jobs")
		a.ExitProcess(1)
	}, "", "the reply never changed"}})
}

func TestGapAfterAChosenAccessDoesNotHaltItsReplay(t *testing.T) {
	log := eventtest.NewLog()
	worker := addScript(log, "worker")
	worker.WritePayload(2, "error: bad job\n")
	report := causal.AccessID{Process: worker.Index, Number: worker.AccessCount}
	worker.sleepUntil(5)
	worker.Gaps = []event.Gap{{Kind: event.GapStillRunning, FirstAccess: worker.AccessCount + 1}}
	var output strings.Builder
	inspecttest.RequireValue(newTestExplainer(t, log).ExplainAccess(t.Context(), report)).WriteCommands(&output, "run")
	if !strings.Contains(output.String(), "reprise replay run -p worker --until") {
		t.Errorf("expected a replay command in:\n%s", &output)
	}
}
