package kernel

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
)

// A check that is no request follows the last write to its inode, and the last change of its status by path, such as a chmod.

func (s *Scanner) hashStatusOfInode(device, inode uint64) uint64 {
	return infer.CombineHashes(hashInode(s.script, device, inode), stateContent)
}

func (s *Scanner) hashStatusOfPath(path []byte) uint64 {
	return infer.CombineHashes(xxhash.Sum64String(s.script.BootID)+stateContent, xxhash.Sum64(path))
}

func (s *Scanner) addStatusSignal(key uint64, kind fileSignalKind, instant int64, accessNumber uint64) {
	s.fileSignals = append(s.fileSignals, s.newSignal(key, accessTime{time: instant, access: uint32(accessNumber)}, 0, kind))
}

// addStatusSignals takes an operation of a request to the file system.
func (s *Scanner) addStatusSignals(request *traffic.Request, source *protocol.Operation) {
	switch use := &request.File; {
	case len(source.Namespace) > 0 || use.ChangesNames:
	case source.Kind == protocol.KindWrite && use.Inode != 0:
		s.addStatusSignal(s.hashStatusOfInode(use.Device, use.Inode), signalStatusChange, request.Send.Last.Time, request.GetAccess())
	case source.Kind == protocol.KindWrite:
		s.addStatusSignal(s.hashStatusOfPath(source.Key), signalStatusChange, request.Send.Last.Time, request.GetAccess())
	case use.IsCheck && use.Inode != 0:
		s.addOutputCheck(use.Device, use.Inode, request.Reply.Last.Time, request.GetAccess())
	}
}

// allSignals iterates over the signals of the kinds from firstKind to lastKind, by process, and sets their process.
func (p *Pass) allSignals(firstKind, lastKind fileSignalKind) iter.Seq[fileSignal] {
	return func(yield func(fileSignal) bool) {
		for process := range p.scans {
			for _, stored := range p.scans[process].fileSignals {
				signal := fileSignal{stored.key, accessTime{stored.time, uint32(process), stored.access}, stored.pathHash, stored.kind, stored.isCheck, stored.isAbsent}
				if firstKind <= signal.kind && signal.kind <= lastKind && !yield(signal) {
					return
				}
			}
		}
	}
}

// matchStatusChecks loads only the changes of the files that have such a check.
func (p *Pass) matchStatusChecks(worker int) {
	isChecked, changes := map[uint64]bool{}, map[uint64][]accessTime{}
	for check := range p.allSignals(signalStatusCheck, signalStatusCheck) {
		isChecked[check.key] = true
	}
	if len(isChecked) == 0 {
		return
	}
	for change := range p.allSignals(signalStatusChange, signalStatusChange) {
		if isChecked[change.key] {
			changes[change.key] = append(changes[change.key], change.accessTime)
		}
	}
	for _, ofFile := range changes {
		slices.SortStableFunc(ofFile, func(first, second accessTime) int { return cmp.Compare(first.time, second.time) })
	}
	var process uint32
	followedAccesses := map[uint32]uint32{} // by the process of the change, the last that a check of process follows
	for check := range p.allSignals(signalStatusCheck, signalStatusCheck) {
		if check.process != process {
			process, followedAccesses = check.process, map[uint32]uint32{}
		}
		ofFile := changes[check.key]
		count := sort.Search(len(ofFile), func(index int) bool { return ofFile[index].time > check.time })
		if count > 0 && ofFile[count-1].access > followedAccesses[ofFile[count-1].process] {
			followedAccesses[ofFile[count-1].process] = ofFile[count-1].access
			p.addAccessEdge(worker, ofFile[count-1], check.accessTime, infer.Edge{Label: p.AddChannelLabel(traffic.FileChannelName), Rule: infer.RuleWriteRead, Confidence: infer.Likely, IsToCheck: check.isCheck})
		}
	}
}

// AddExcessCheck implements traffic.Handler.OnExcessCheck.
func (s *Scanner) AddExcessCheck(path string, device, inode uint64, entry *event.Event) {
	s.addNamedSignal(path, signalLookup, entry.Time, entry.Access)
	s.addStatusSignal(s.hashStatusOfPath([]byte(path)), signalStatusCheck, entry.Time, entry.Access)
	if inode != 0 {
		s.addStatusSignal(s.hashStatusOfInode(device, inode), signalStatusCheck, entry.Time, entry.Access)
		s.addOutputCheck(device, inode, entry.Time, entry.Access)
	}
}
