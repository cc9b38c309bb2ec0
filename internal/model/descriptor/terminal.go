package descriptor

import (
	"encoding/binary"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

const terminalDirectory = "/dev/pts/"

// GetControllingTerminal returns the slave of the pseudoterminal that a recorded process made the controlling terminal, or nil.
func (t *Table) GetControllingTerminal() *Description { return t.controllingTerminal }

// formatConsoleName returns the usual path of a serial port or of the slave of a pseudoterminal, and "" for any other device.
func formatConsoleName(deviceNumber uint64) string {
	const serialMajor, firstSerialMinor, slaveMajor, modemMajor, usbMajor, lowDensityMajor = 4, 64, 136, 166, 188, 204
	switch major, minor := unix.Major(deviceNumber), int(unix.Minor(deviceNumber)); {
	case major == slaveMajor:
		return terminalDirectory + strconv.Itoa(minor)
	case major == serialMajor && minor >= firstSerialMinor:
		return "/dev/ttyS" + strconv.Itoa(minor-firstSerialMinor)
	case major == lowDensityMajor && minor >= firstSerialMinor:
		return "/dev/ttyAMA" + strconv.Itoa(minor-firstSerialMinor)
	case major == modemMajor:
		return "/dev/ttyACM" + strconv.Itoa(minor)
	case major == usbMajor:
		return "/dev/ttyUSB" + strconv.Itoa(minor)
	default:
		return ""
	}
}

// identifyTerminal completes the description of a device that is being opened.
func (t *Table) identifyTerminal(opened *Description) {
	switch {
	case opened.Path == "/dev/ptmx" || opened.Path == terminalDirectory+"ptmx":
		opened.IsTerminalMaster = true
	case opened.Path == "/dev/tty" && t.controllingTerminal != nil:
		opened.Terminal = t.controllingTerminal.Terminal
	case strings.HasPrefix(opened.Path, terminalDirectory):
		opened.Terminal = opened.Path
	}
}

// acquireTerminal makes the terminal that a session leader has opened its controlling terminal, if it has none.
func (t *Table) acquireTerminal(opened *Description) {
	if t.isSessionLeader && t.controllingTerminal == nil && opened != nil && opened.Terminal != "" && opened.OpenFlags&unix.O_NOCTTY == 0 {
		t.controllingTerminal = opened
	}
}

// applyTerminalControl handles a successful ioctl.
func (t *Table) applyTerminalControl(input *event.Event) {
	number := int(input.Arguments[0])
	target := t.Get(number)
	switch request := uint32(input.Arguments[1]); {
	case target == nil:
	case request == unix.TIOCGPTN:
		if index := input.Buffers.Find(event.RoleStruct); len(index) >= 4 {
			t.update(number, func(d *Description) {
				d.Terminal = terminalDirectory + strconv.FormatUint(uint64(binary.LittleEndian.Uint32(index)), 10)
			})
		}
	case request == unix.TIOCGPTPEER:
		slave := &Description{ID: target.ID, Kind: KindDevice, Path: target.Terminal, Terminal: target.Terminal, OpenFlags: int(input.Arguments[2])}
		slave.ID.Ordinal = -1 - target.ID.Ordinal
		t.install(int(input.Result), &handle{description: slave}, slave.OpenFlags&unix.O_CLOEXEC != 0)
		t.acquireTerminal(slave)
	case request == unix.TIOCSCTTY && target.Terminal != "" && !target.IsTerminalMaster:
		t.controllingTerminal = target
	}
}
