package inspect_test

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestDelayedCallThatDoesNotBlockIsNoTimeout(t *testing.T) {
	log := eventtest.NewLog()
	script, now := inspecttest.AddClient(log, "push"), time.Second
	addSlowAccess := func(call event.Call, result int, buffers event.Buffers, arguments ...int) string {
		now += time.Second
		return script.EnterAccess(call, buffers, arguments...).ExitAccess(result, nil).SetInterval(now, now+5*time.Millisecond).FormatLastAccess()
	}
	const eagain = -int(unix.EAGAIN)
	addSlowAccess(unix.SYS_RECVFROM, eagain, nil, inspecttest.StoreDescriptor)
	addSlowAccess(unix.SYS_POLL, 0, nil, 0, 1, 0)
	addSlowAccess(unix.SYS_SELECT, 0, eventtest.NewBuffers(event.RoleStruct, make([]byte, 16)), 4, 0, 0, 0, 1)
	script.AddInput(unix.SYS_SETSOCKOPT, 0, nil, inspecttest.StoreDescriptor, unix.SOL_SOCKET, unix.SO_RCVTIMEO)
	expected := []string{
		addSlowAccess(unix.SYS_RECVFROM, eagain, nil, inspecttest.StoreDescriptor), addSlowAccess(unix.SYS_POLL, 0, nil, 0, 1, 5),
		addSlowAccess(unix.SYS_SELECT, 0, eventtest.NewBuffers(event.RoleStruct, "\x01"+strings.Repeat("\x00", 15)), 4, 0, 0, 0, 1),
	}
	script.ExitProcess(0)
	analyzer, options := inspecttest.NewAnalyzer(t, log), inspect.DumpOptions{Processes: []int{0}, ErrorsOnly: true}
	var fromText, fromJSON []string
	textErr := analyzer.DumpRecords(t.Context(), options, func(line inspect.DumpLine) error {
		fromText = append(fromText, line.Location)
		return nil
	})
	jsonErr := analyzer.DumpJSON(t.Context(), options, func(line any) error {
		fromJSON = append(fromJSON, analyzer.FormatAccess(0, line.(inspect.AccessJSON).Access))
		return nil
	})
	if textErr != nil || jsonErr != nil {
		t.Fatal(textErr, jsonErr)
	}
	inspecttest.RequireLines(t, fromText, expected...)
	inspecttest.RequireLines(t, fromJSON, expected...)
}
