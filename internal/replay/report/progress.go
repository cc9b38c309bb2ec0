package report

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/term"

	"reprise/internal/model/display"
)

const (
	progressInterval = 250 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// Progress keeps one line of status on a terminal, and writes nothing elsewhere. The line
// first appears after progressInterval, so a quick command shows none. It is safe for concurrent use.
type Progress struct {
	Output *os.File

	mutex     sync.Mutex
	describe  func() string // nil shows nothing
	timer     *time.Timer   // nil before the first line
	startTime time.Time
	isVisible bool
}

// Show draws the result of describe, and the time since the first Show, until the next Show or Clear.
func (p *Progress) Show(describe func() string) {
	if !isTerminal(p.Output) || os.Getenv("TERM") == "dumb" {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		p.timer, p.startTime = time.AfterFunc(progressInterval, p.drawLine), time.Now()
	} else if p.describe == nil {
		p.timer.Reset(progressInterval)
	}
	p.describe = describe
}

func (p *Progress) drawLine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.describe == nil {
		return
	}
	line := fmt.Sprintf("reprise: %s, %v", p.describe(), time.Since(p.startTime).Truncate(time.Second))
	if width, _, err := term.GetSize(int(p.Output.Fd())); err == nil && width > 0 {
		line = line[:min(len(line), width-1)] // eraseLine would leave the first row of a wrapped line
	}
	fmt.Fprint(p.Output, eraseLine+line)
	p.isVisible = true
	p.timer.Reset(progressInterval)
}

// FormatPercentage returns count as a part of totalCount.
func FormatPercentage(count, totalCount uint64) string {
	return fmt.Sprintf("%d%%", 100*min(count, totalCount)/max(1, totalCount))
}

// ShowAccesses shows how many of totalCount accesses have been replayed.
func (p *Progress) ShowAccesses(getCount func() uint64, totalCount uint64) {
	p.Show(func() string {
		count := min(getCount(), totalCount)
		return fmt.Sprintf("replayed %d of %s (%s)", count, display.FormatCount(totalCount, "access", "accesses"), FormatPercentage(count, totalCount))
	})
}

// Suspend erases the line, and keeps it away while write runs.
func (p *Progress) Suspend(write func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isVisible {
		fmt.Fprint(p.Output, eraseLine)
		p.isVisible = false
	}
	return write()
}

// Clear erases the line until the next Show.
func (p *Progress) Clear() {
	_ = p.Suspend(func() error {
		p.describe = nil
		return nil
	})
}
