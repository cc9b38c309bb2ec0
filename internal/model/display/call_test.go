package display

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

func newWrite(payload string) *event.Event {
	return &event.Event{Kind: event.KindEntry, Call: unix.SYS_WRITE, Arguments: [6]uint64{3, 1, uint64(len(payload))},
		Buffers: event.Buffers{}.Append(event.RolePayload, []byte(payload))}
}

func TestFormatCall(t *testing.T) {
	exec := &event.Event{Kind: event.KindEntry, Call: unix.SYS_EXECVE, Arguments: [6]uint64{1, 1, 1}, Buffers: event.Buffers{}.
		Append(event.RolePath, []byte("/bin/sh")).Append(event.RoleArgument, []byte("sh")).Append(event.RoleEnvironment, []byte("SITE=ams"))}
	timeout := func(seconds byte) event.Buffers {
		return event.Buffers{}.Append(event.RoleStruct, append([]byte{seconds}, make([]byte, 15)...))
	}
	sleep := &event.Event{Kind: event.KindEntry, Call: unix.SYS_PSELECT6, Arguments: [6]uint64{4: 1}, Buffers: timeout(2)}
	for _, test := range [][2]string{
		{(&Formatter{}).FormatCall(Call{Entry: newWrite("a\n"), Exit: &event.Event{Kind: event.KindExit, Result: -32}, Target: "pipe"}), `write(3<pipe>, "a\n", 2) = -1 EPIPE (broken pipe)`},
		{(&Formatter{}).FormatEvent(exec), `execve("/bin/sh", ["sh"], /* 1 variable */)`},
		{(&Formatter{Reveal: true}).FormatEvent(exec), `execve("/bin/sh", ["sh"], ["SITE=ams"])`},
		{(&Formatter{}).FormatCall(Call{Entry: sleep, Exit: &event.Event{Kind: event.KindExit, Buffers: timeout(0)}}), `pselect6(0, NULL, NULL, NULL, 2.000000000s) = 0 (timeout)`},
	} {
		if test[0] != test[1] {
			t.Errorf("formatted %s, expected %s", test[0], test[1])
		}
	}
}

func TestFormatMismatchShowsTheDifference(t *testing.T) {
	formatter, prefix := Formatter{PayloadLimit: 8}, strings.Repeat("x", 100)
	expected, actual := formatter.FormatMismatch(newWrite(prefix+"1500"), newWrite(prefix+"9000"))
	if !strings.HasSuffix(expected, `at byte 100: ..."xxxx1500"`) || !strings.HasSuffix(actual, `at byte 100: ..."xxxx9000"`) {
		t.Errorf("the texts are %s and %s", expected, actual)
	}
	if _, actual := formatter.FormatMismatch(newWrite("AUTH one"), newWrite("AUTH two")); !strings.Contains(actual, "in a masked value") || strings.Contains(actual, "two") {
		t.Errorf("the text is %s", actual)
	}
}

func FuzzFormatEvent(f *testing.F) {
	f.Add(uint16(unix.SYS_POLL), uint8(event.KindInput), uint64(1), []byte(event.Buffers{}.Append(event.RoleStruct, make([]byte, 8))))
	f.Fuzz(func(t *testing.T, call uint16, kind uint8, argument uint64, buffers []byte) {
		fuzzed := &event.Event{Call: event.Call(call) % event.CallCount, Kind: event.Kind(kind), Result: int64(argument), Buffers: buffers}
		for index := range fuzzed.Arguments {
			fuzzed.Arguments[index] = argument
		}
		checkPrintable(t, (&Formatter{PayloadLimit: 16}).FormatEvent(fuzzed))
	})
}
