package replay

import (
	"fmt"
	"slices"

	"reprise/internal/model/event"
)

// passGap notes a gap past which the process is replayed approximately. Most such gaps have no effect.
func (p *process) passGap(gap event.Gap) {
	if count := len(p.passedGaps); count == 0 || p.passedGaps[count-1] != gap { // an event may be fed repeatedly
		p.passedGaps = append(p.passedGaps, gap)
	}
}

// passUnscannedCode notes a mapping in which instructions such as rdtsc may have run unrecorded.
func (p *process) passUnscannedCode(e *event.Event) {
	if e.Buffers.Find(event.RoleUnscanned) != nil {
		p.passGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: e.Index, FirstAccess: p.fedCount + 1,
			Detail: fmt.Sprintf("any rdtsc, rdrand or cpuid in %q is not recorded", e.Buffers.Find(event.RoleFilePath))})
	}
}

// inheritGaps gives a child the last gap of its parent, whose memory it copies.
func (p *process) inheritGaps(parent *process, fork *event.Event) {
	if gap := parent.findPassedGap(fork); gap != nil {
		p.passedGaps = []event.Gap{{Kind: gap.Kind, FirstAccess: 1, Detail: fmt.Sprintf("in %s, %s", parent.summary.Name, gap.Detail)}}
	}
}

// findPassedGap returns the last gap of the current program before e, or nil. The feeder may have passed later ones.
func (p *process) findPassedGap(e *event.Event) *event.Gap {
	for _, gap := range slices.Backward(p.passedGaps) {
		if e == nil || gap.EventIndex <= e.Index {
			return &gap
		}
	}
	return nil
}

// findLikelyCause returns the gap that explains why the process did not make the expected call, or nil.
func (p *process) findLikelyCause(expected *event.Event) *event.Gap {
	switch {
	case p.editor != nil: // the edit is the more likely cause
		return nil
	case p.emulation != nil && len(p.emulation.MissingFeatures) > 0:
		return &event.Gap{Kind: event.GapUnsupportedCall, FirstAccess: 1, Detail: p.emulation.DescribeMissingFeatures()}
	default:
		return p.findPassedGap(expected)
	}
}
