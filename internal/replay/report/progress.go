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

// Progress keeps one line of status on a terminal. The line first appears after progressInterval, so a quick
// command shows none. Elsewhere a slow command logs its phases (phase_log.go). It is safe for concurrent use.
type Progress struct {
	Output *os.File

	mutex     sync.Mutex
	describe  func() string // nil shows nothing
	timer     *time.Timer   // nil before the first line
	startTime time.Time
	isVisible bool
	log       *phaseLog // nil on a terminal
}

// Show draws the result of describe, and the time since the first Show, until the next Show or Clear.
func (p *Progress) Show(describe func() string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		if !isTerminal(p.Output) || os.Getenv("TERM") == "dumb" {
			p.log = &phaseLog{}
		}
		p.timer, p.startTime = time.AfterFunc(progressInterval, p.drawLine), time.Now()
	} else if p.describe == nil {
		p.timer.Reset(progressInterval)
	}
	if p.describe = describe; p.log != nil {
		p.log.showTime = time.Now()
	}
}

// ExpectDelay says that the recording is large, so that the log of phases starts after seconds instead of a minute.
func (p *Progress) ExpectDelay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.log != nil {
		p.log.isLarge = true
	}
}

// StopLog ends the log of phases, because the output of scripts follows.
func (p *Progress) StopLog() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.log != nil {
		p.log.isMuted = true
	}
}

func (p *Progress) drawLine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.describe == nil {
		return
	}
	p.timer.Reset(progressInterval)
	if p.log != nil {
		p.log.updatePhase(p.Output, p.startTime, p.describe())
		return
	}
	line := fmt.Sprintf("reprise: %s, %v", p.describe(), time.Since(p.startTime).Truncate(time.Second))
	if width, _, err := term.GetSize(int(p.Output.Fd())); err == nil && width > 0 {
		line = line[:min(len(line), width-1)] // eraseLine would leave the first row of a wrapped line
	}
	fmt.Fprint(p.Output, eraseLine+line)
	p.isVisible = true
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
		if p.describe = nil; p.log != nil {
			p.log.endPhase(p.Output, p.startTime, time.Now())
		}
		return nil
	})
}
