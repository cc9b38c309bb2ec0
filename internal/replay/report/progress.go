package report

import (
	"fmt"
	"io"
	"sync"
	"time"

	"reprise/internal/display"
)

const (
	progressInterval = 250 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// Progress keeps one line of status on a terminal, and writes nothing elsewhere. The line
// first appears after progressInterval, so a quick command shows none.
type Progress struct {
	output io.Writer
	ticker *time.Timer // nil unless output is a terminal

	mutex     sync.Mutex
	describe  func() string // nil shows nothing
	isVisible bool
}

// StartProgress returns a Progress that the caller ends with Clear.
func StartProgress(output io.Writer) *Progress {
	progress := &Progress{output: output}
	if isTerminal(output) {
		progress.mutex.Lock()
		defer progress.mutex.Unlock()
		progress.ticker = time.AfterFunc(progressInterval, progress.drawLine)
	}
	return progress
}

func (p *Progress) drawLine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.describe != nil {
		fmt.Fprint(p.output, eraseLine+"reprise: "+p.describe())
		p.isVisible = true
		p.ticker.Reset(progressInterval)
	}
}

func (p *Progress) setDescription(describe func() string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.describe == nil && p.ticker != nil {
		p.ticker.Reset(progressInterval)
	}
	p.describe = describe
}

// ShowStage shows a stage of the build of the causal index.
func (p *Progress) ShowStage(name string) {
	p.setDescription(func() string { return "building the causal index: " + name })
}

// ShowAccesses shows how many of totalCount accesses have been replayed.
func (p *Progress) ShowAccesses(getCount func() uint64, totalCount uint64) {
	p.setDescription(func() string {
		count := min(getCount(), totalCount)
		return fmt.Sprintf("replayed %d of %s (%d%%)", count, display.FormatCount(totalCount, "access", "accesses"), 100*count/max(1, totalCount))
	})
}

// Suspend erases the line, and keeps it away while write runs.
func (p *Progress) Suspend(write func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isVisible {
		fmt.Fprint(p.output, eraseLine)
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
