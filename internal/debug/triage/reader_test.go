package triage

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/store/storetest"
)

func TestFailureIsSavedOnlyAfterTheEventsOfItsReapedChild(t *testing.T) {
	for name, savedCount := range map[string]int{"no event of the child": 0, "only its start": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := recordingtest.NewCluster(t, storetest.StartGroups(t, 1, nil))
			catalog := recording.NewCatalog(recording.Options{Client: cluster.Client, CacheDirectory: t.TempDir()})
			requireMessages := func(expected ...string) {
				t.Helper()
				errs, err := DescribeRuns(t.Context(), catalog, nil, Request{RunNames: []string{"run"}})
				if err != nil || errs[0] != nil {
					t.Fatal(errs, err)
				}
				run, err := cluster.Client.GetRun(t.Context(), "run")
				if err != nil {
					t.Fatal(err)
				}
				var messages []string
				for _, failure := range listSavedFailures(run) {
					messages = append(messages, failure.Message)
				}
				if !slices.Equal(messages, expected) {
					t.Fatalf("the saved messages are %q, expected %q", messages, expected)
				}
			}
			shell := eventtest.NewLog().AddScript("job", "10.0.0.1")
			shell.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stderr, Mode: unix.S_IFREG, Path: "/var/log/job"}}
			daemon := shell.ForkChild() // it never ends, and must not delay the failure
			child := shell.ForkChild().WritePayload(unix.Stderr, "error: no prompt\n").ExitProcess(1)
			shell.WaitChild(child).ExitProcess(1)
			cluster.SaveStream("run", recordingtest.NewStream("first", shell, daemon).AddEvents(child, 0, savedCount, 1))
			requireMessages()
			rest := &recordingtest.StreamBuilder{Name: "second"}
			cluster.SaveStream("run", rest.AddScript(shell).AddEvents(child, savedCount, len(child.Events), 100))
			requireMessages("error: no prompt")
		})
	}
}
