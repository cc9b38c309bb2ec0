package build

import (
	"reflect"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/model/event"
)

// Most processes of a long run are short children. Once one has been retired, it shares the followedProcess of all such processes
// of its host, and gets its own again only for a period that names it.

// endedProcess is the part of a followedProcess that outlasts its scan.
type endedProcess struct {
	span                                   indexfile.Span
	enteredCount, requestCount, effectBase uint32
	// isLastPending means that the last access has no Exit.
	isLastPending bool
}

func (e *endedProcess) expandProcess(host *followedHost) *followedProcess {
	process := &followedProcess{
		host: host, span: e.span, hasEnded: true, effectBase: e.effectBase, requestCount: e.requestCount,
		previous: boundary{enteredCount: e.enteredCount}, ownedRequestCount: e.requestCount,
	}
	if e.isLastPending {
		process.previous.pending = []uint32{e.enteredCount}
	}
	return process
}

// retireProcess frees the scan of a child that has ended. Its script takes over its usages.
func (p *PeriodBuilder) retireProcess(number uint32) {
	process, root := p.processes[number], int(number)
	process.positions, process.lastResumePoint, process.events = nil, nil, nil
	p.scan.source.ForgetTables(root)
	p.log.ReleaseReader(root)
	for p.scan.processes[root].Parent != event.NoParent {
		root = p.scan.processes[root].Parent
	}
	if scan := process.scan; scan != nil && root != int(number) && len(scan.gaps)+len(scan.placements)+len(scan.replyEdges) == 0 {
		p.processes[root].scan.addRetiredUsages(scan, number)
		process.scan, process.lateExits = nil, nil
	}
	if len(process.previous.pending) == 0 {
		process.previous.pending = nil
	}
	ended := endedProcess{process.span, process.previous.enteredCount, process.requestCount, process.effectBase, process.previous.pending != nil}
	if process.scan == nil && reflect.DeepEqual(ended.expandProcess(process.host), process) {
		if process.host.endedProcess == nil {
			process.host.endedProcess = new(endedProcess).expandProcess(process.host)
		}
		p.processes[number], p.ended[number] = process.host.endedProcess, ended
	}
}

// restoreProcess gives the process with that number a followedProcess of its own.
func (p *PeriodBuilder) restoreProcess(number int) {
	if host := p.processes[number].host; p.processes[number] == host.endedProcess {
		p.processes[number] = p.ended[number].expandProcess(host)
	}
}
