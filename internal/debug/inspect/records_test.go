package inspect_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func newDumpLog() *eventtest.Log {
	log := eventtest.NewLog()
	log.AddScript("a", "10.0.0.1", "push", "--token", "hunter2").
		OpenFile(3, "/usr/lib/python3.11/os.py", unix.O_RDONLY).ReadPayload(3, "code").CloseDescriptor(3).
		ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:443").SendPayload(3, "login hunter2\x1b[2J").
		AddInput(event.CallTLSWrite, 5, eventtest.NewBuffers(event.RolePayload, "GET /"), 1, 3, 1, 5).
		AddInput(unix.SYS_GETPID, 7, nil).
		AddGap(event.GapOverflow, 3).
		ReceivePayload(3, "").SetErrno(unix.ECONNRESET).ExitProcess(1)
	return log
}

func TestDumpForPeople(t *testing.T) {
	analyzer := inspecttest.NewAnalyzer(t, newDumpLog())
	dump := func(options inspect.DumpOptions) (lines []string) {
		options.Processes = []int{0}
		if err := analyzer.DumpRecords(t.Context(), options, func(line inspect.DumpLine) error {
			lines = append(lines, line.Location+" "+strings.TrimSuffix(line.Text, " <1ms>"))
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		return lines
	}
	const gap, reset = "a !!! GAP overflow: accesses 8-10 are missing", "a:11 recvfrom(3<10.0.0.9:443>, ..., 65536, 0, NULL, NULL) = -1 ECONNRESET (connection reset by peer)"
	inspecttest.RequireLines(t, dump(inspect.DumpOptions{})[1:],
		"a ... accesses 2-4 load code and system files (see --all)",
		"a:5 socket(AF_INET, SOCK_STREAM, 0) = 3",
		"a:6 connect(3, 10.0.0.9:443, 16) = 0",
		`a:7 sendto(3<10.0.0.9:443>, "login ***", 17, 0, NULL, 0) = 17`,
		`a tls_write(10.0.0.9:443, "GET /")`,
		gap, reset, "a:12 exit_group(1) = ?", "a +++ exited with 1 +++")
	inspecttest.RequireLines(t, dump(inspect.DumpOptions{ErrorsOnly: true}), gap, reset)
	inspecttest.RequireLines(t, dump(inspect.DumpOptions{FirstAccess: 9, LastAccess: 11}), gap, reset)
	inspecttest.RequireLines(t, dump(inspect.DumpOptions{FirstAccess: 7, LastAccess: 7, ShowInputs: true})[2:], "a getpid() = 7")
	inspecttest.RequireLines(t, dump(inspect.DumpOptions{FirstAccess: 3, LastAccess: 3, ShowCodeLoading: true}), `a:3 read(3</usr/lib/python3.11/os.py>, "code", 65536) = 4`)
}

func TestDumpJSONAccountsForEveryAccess(t *testing.T) {
	nextAccess := uint64(1)
	err := inspecttest.NewAnalyzer(t, newDumpLog()).DumpJSON(t.Context(), inspect.DumpOptions{Processes: []int{0}}, func(line any) error {
		number, count := uint64(0), uint64(1)
		switch line := line.(type) {
		case inspect.AccessJSON:
			if number = line.Access; number == 7 && string(line.Payload) != "login ***" || number == 11 && *line.Errno != "ECONNRESET" {
				t.Errorf("access %d is %s", number, inspecttest.RequireValue(json.Marshal(line)))
			}
		case inspect.GapJSON:
			number, count = line.FirstAccess, uint64(*line.AccessCount)
		}
		if number != nextAccess {
			t.Errorf("access %d follows access %d", number, nextAccess-1)
		}
		nextAccess += count
		return nil
	})
	if err != nil || nextAccess != 13 {
		t.Errorf("the dump ends before access %d with error %v, expected 13", nextAccess, err)
	}
}

func TestOutputIsJoinedIntoLinesAndMerged(t *testing.T) {
	log := eventtest.NewLog()
	a, b := log.AddScript("a", "10.0.0.1"), log.AddScript("b", "10.0.0.1")
	a.WritePayload(1, "password=hun")
	b.WritePayload(2, "one\ntwo\a\n").AddGap(event.GapLostTail, event.UnknownCount)
	a.WritePayload(1, "ter2\n").ForkChild().WritePayload(1, "child")
	analyzer := inspecttest.NewAnalyzer(t, log)
	var lines []string
	for _, line := range inspecttest.RequireValue(analyzer.ListOutput(t.Context(), analyzer.ListProcessIndexes())) {
		lines = append(lines, fmt.Sprintf("%s:%d %s %s", line.Process, line.Access, line.Stream, analyzer.FormatOutputLine(&line)))
	}
	inspecttest.RequireLines(t, lines, "a:2 stdout password=***", "b:2 stderr one", `b:2 stderr two\x07`, "b:3 gap GAP lost_tail: nothing is recorded from access 3 on", "a/1:1 stdout child")
}

func TestSearchFindsPlaintextAndMasksExcerpts(t *testing.T) {
	log := newDumpLog()
	var lines []string
	for _, match := range inspecttest.RequireValue(inspecttest.NewAnalyzer(t, log).SearchPayloads(t.Context(), inspect.SearchOptions{Pattern: inspecttest.RequireValue(inspect.CompilePattern("hunter|GET|code")), Processes: []int{0}})) {
		lines = append(lines, match.FormatText())
	}
	inspecttest.RequireLines(t, lines, `execve "push --token ***"`, `sendto <10.0.0.9:443> "login ***"`, `tls_write <10.0.0.9:443> "GET /"`)
}

func TestSourceRebuildsFilesInsideTheDirectory(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("a", "10.0.0.1").
		OpenFile(3, "/opt/a.py", unix.O_RDONLY).AddInput(unix.SYS_LSEEK, 6, nil, 3, -2, 2).ReadPayload(3, "1)").
		AddInput(unix.SYS_LSEEK, 0, nil, 3, 0, 0).ReadPayload(3, "prin").ReadPayload(3, "t(1)").
		OpenFile(4, "/../../outside.py", unix.O_RDONLY).ReadPayload(4, "x").
		OpenFile(5, "/opt/data.json", unix.O_RDONLY).ReadPayload(5, "{}")
	log.AddScript("b", "10.0.0.2").OpenFile(3, "/opt/a.py", unix.O_RDONLY).ReadPayload(3, "print(2)")
	analyzer, directory := inspecttest.NewAnalyzer(t, log), filepath.Join(t.TempDir(), "code")
	var lines []string
	for _, file := range inspecttest.RequireValue(analyzer.WriteCodeFiles(t.Context(), []int{0, 1}, false, directory)) {
		lines = append(lines, file.Path+" "+string(inspecttest.RequireValue(os.ReadFile(filepath.Join(directory, file.Path)))))
	}
	inspecttest.RequireLines(t, lines, "opt/a.py print(1)", "outside.py x", "opt/a.py~2 print(2)")
	if _, err := analyzer.WriteCodeFiles(t.Context(), []int{1}, false, directory); err == nil {
		t.Error("a file with other content was replaced")
	}
}

// Thread 2 enters its write last, but takes the stream's lock first.
func TestOutputOfThreadsIsInTheOrderOfTheStream(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("a", "10.0.0.1")
	for thread, text := range []string{"second\n", "first\n"} {
		entryTime, lockTime := time.Second+time.Duration(thread), 2*time.Second-time.Duration(10*thread)
		interval := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(lockTime)), uint64(lockTime+1))
		script.SetThread(uint32(thread+1)).EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, text), 1, 0, len(text)).
			ExitAccess(len(text), eventtest.NewBuffers(event.RoleOutputInterval, interval)).SetInterval(entryTime, 3*time.Second)
	}
	analyzer := inspecttest.NewAnalyzer(t, log)
	var lines []string
	for _, line := range inspecttest.RequireValue(analyzer.ListOutput(t.Context(), analyzer.ListProcessIndexes())) {
		lines = append(lines, analyzer.FormatOutputLine(&line))
	}
	inspecttest.RequireLines(t, lines, "first", "second")
}

func TestOutputKeepsItsOrderWhenTheClockIsSetBack(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("a", "10.0.0.1").SetTime(10*time.Hour).WritePayload(1, "first\n").SetTime(12*time.Hour).WritePayload(1, "second\n")
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: int64(9 * time.Hour), Realtime: int64(100 * time.Hour)})
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: int64(11 * time.Hour), Realtime: int64(50 * time.Hour)})
	analyzer := inspecttest.NewAnalyzer(t, log)
	lines := inspecttest.RequireValue(analyzer.ListOutput(t.Context(), analyzer.ListProcessIndexes()))
	if len(lines) != 2 || string(lines[0].Payload) != "first\n" || !lines[0].Time.After(lines[1].Time) {
		t.Errorf("the lines are %+v, expected the first line first, with the later time", lines)
	}
}
