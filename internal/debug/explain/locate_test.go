package explain

import (
	"context"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestCheckDoesNotGetTheStackOfTheNextAccess(t *testing.T) {
	for _, test := range []struct {
		call             event.Call
		nextLine         string
		isCheck, hasLine bool
	}{
		{unix.SYS_MKDIR, `os.mkdir("out")`, false, true},
		{unix.SYS_NEWFSTATAT, `os.mkdir("out")`, true, false},
		{unix.SYS_NEWFSTATAT, `names = os.listdir("out")`, true, false},
		{unix.SYS_NEWFSTATAT, `if not os.path.exists("out"): os.mkdir("out")`, true, true},
		{unix.SYS_GETDENTS64, `print(os.listdir("out"))`, true, true},
	} {
		log := eventtest.NewLog()
		addScript(log, "a").ExitProcess(1)
		explainer := newTestExplainer(t, log)
		explainer.Tools.ReadStacks = func(context.Context, *inspect.Analyzer, []causal.AccessID) ([][]inspect.Frame, error) {
			return [][]inspect.Frame{{{Path: "/work/job.py", Line: 3, Text: test.nextLine}}}, nil
		}
		step := &graph.Step{Request: &graph.Request{IsFile: true, IsCheck: test.isCheck, Call: test.call}}
		if err := explainer.readStepStacks(t.Context(), []*graph.Step{step}); err != nil {
			t.Fatal(err)
		}
		if (step.Code != nil) != test.hasLine || (step.Stack == nil) != test.isCheck || test.hasLine && step.Code.IsGuess != test.isCheck {
			t.Errorf("%+v has the line %+v and the stack %v", test, step.Code, step.Stack)
		}
	}
}
