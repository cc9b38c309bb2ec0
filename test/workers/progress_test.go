package workers

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const eraseLine = "\r\x1b[K"

// terminal is a pseudoterminal, and what has been written to it.
type terminal struct {
	master, slave *os.File
	received      []byte
}

func openTerminal(t *testing.T, columnCount uint16) *terminal {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	requireNoError(t, err)
	t.Cleanup(func() { _ = master.Close() })
	requireNoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	requireNoError(t, unix.IoctlSetWinsize(int(master.Fd()), unix.TIOCSWINSZ, &unix.Winsize{Col: columnCount}))
	number, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	requireNoError(t, err)
	slave, err := os.OpenFile(fmt.Sprintf("/dev/pts/%d", number), os.O_RDWR|unix.O_NOCTTY, 0)
	requireNoError(t, err)
	return &terminal{master: master, slave: slave}
}

// requireOutput reads until pattern matches, or no process has the terminal open.
func (m *terminal) requireOutput(t *testing.T, pattern string) {
	t.Helper()
	for buffer, compiled := make([]byte, 4096), regexp.MustCompile(pattern); !compiled.Match(m.received); {
		size, err := m.master.Read(buffer)
		if m.received = append(m.received, buffer[:size]...); err != nil {
			t.Fatalf("the terminal received %q, expected %q", m.received, pattern)
		}
	}
}

// Paused stores hold the command while it opens the recording, and an unread trace while it replays.
func TestProgressIsShownOnlyOnTerminal(t *testing.T) {
	const columnCount = 40
	f := startFixture(t).startFleet(t)
	f.RequireSuccess("record", "--required", "--run", "long", "--", "perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" for 1 .. 50000; print "done\n"`)
	for _, arguments := range [][]string{{"replay", "long"}, {"replay", "long", "--workers", strings.Join(f.addresses, ",")}} {
		requireNoError(t, os.RemoveAll(f.LoadConfig().CacheDirectory))
		tracePath := filepath.Join(t.TempDir(), "trace")
		requireNoError(t, unix.Mkfifo(tracePath, 0o600))
		screen, command := openTerminal(t, columnCount), f.NewCommand(append(arguments, "--trace", tracePath)...)
		command.Stdout, command.Stderr, command.Env = screen.slave, screen.slave, append(command.Env, "TERM=xterm")
		resumeStores := []func(){f.PauseNode("store1"), f.PauseNode("store2"), f.PauseNode("store3")}
		requireNoError(t, command.Start())
		requireNoError(t, screen.slave.Close())
		screen.requireOutput(t, `reprise: opening the recording, \d+s`)
		for _, resume := range resumeStores {
			resume()
		}
		screen.requireOutput(t, `reprise: replayed \d+ of 500\d\d`)
		trace, err := os.Open(tracePath)
		requireNoError(t, err)
		go func() {
			_, _ = io.Copy(io.Discard, trace)
			_ = trace.Close()
		}()
		screen.requireOutput(t, `reprise: reproduced .*\n`)
		requireNoError(t, command.Wait())

		// What remains on the screen follows the last erasure of each line.
		var remaining bytes.Buffer
		for line := range strings.Lines(string(screen.received)) {
			parts := strings.Split(line, eraseLine)
			for _, erased := range parts[:len(parts)-1] {
				if len(erased) >= columnCount {
					t.Errorf("the status line %q wraps at %d columns", erased, columnCount)
				}
			}
			remaining.WriteString(strings.Replace(parts[len(parts)-1], "\r\n", "\n", 1))
		}
		requireNoError(t, os.RemoveAll(f.LoadConfig().CacheDirectory))
		redirected, roundTrip := f.NewCommand(arguments...), regexp.MustCompile(`round trip of \S+`)
		output, err := redirected.CombinedOutput()
		if err != nil || !bytes.Equal(roundTrip.ReplaceAll(output, nil), roundTrip.ReplaceAll(remaining.Bytes(), nil)) {
			t.Errorf("%v left %q on the terminal, and wrote %q to a pipe; error: %v", arguments, remaining.String(), output, err)
		}
	}
}
