package kernel

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
)

// Mounts are not recorded. Two hosts are guessed to share a file if it has the same path and inode number on both, and
// no block device. They are guessed to share a name if a check shows a change that only the other host has made.

func (s *Scanner) addNetworkSignals(request *traffic.Request, source *protocol.Operation) {
	if bytes.HasPrefix(source.Key, []byte("/dev/")) || bytes.HasPrefix(source.Key, []byte("/run/")) { // each host has its own
		return
	}
	use := &request.File
	addSignal := func(inode uint64, isChange bool) {
		signal := fileSignal{key: infer.CombineHashes(xxhash.Sum64(source.Key)+uint64(len(source.Namespace)), inode), kind: signalNetworkRead, isCheck: use.IsCheck}
		if signal.accessTime = (accessTime{time: request.Reply.Last.Time, access: uint32(request.GetAccess())}); isChange {
			signal.time, signal.kind = request.Send.Last.Time, signalNetworkChange
		}
		if inode == 0 {
			signal.pathHash = hashName(string(source.Key))
		}
		s.fileSignals = append(s.fileSignals, signal)
	}
	if use.Inode != 0 && use.Device != 0 && unix.Major(use.Device) == 0 {
		addSignal(use.Inode, source.Kind == protocol.KindWrite || source.Kind == protocol.KindUnlock)
	}
	if isChange := use.MayCreate || use.ChangesNames; isChange || use.ShowsChange {
		addSignal(0, isChange)
	}
}

// matchNetworkSignals links each read to the last change, if that was made on another host.
func (p *Pass) matchNetworkSignals(worker int, signals []fileSignal) {
	if !slices.ContainsFunc(signals, func(signal fileSignal) bool { return !p.isSameHost(signal.accessTime, signals[0].accessTime) }) {
		return
	}
	slices.SortStableFunc(signals, func(first, second fileSignal) int {
		delay, _ := p.measureDelay(first.accessTime, second.accessTime)
		return cmp.Compare(0, delay)
	})
	edge := infer.Edge{Label: p.AddChannelLabel("network files"), Rule: infer.RuleWriteRead, Confidence: infer.Guess}
	followedChanges := map[uint32]accessTime{} // by process
	var lastChange accessTime
	for index := range signals {
		if signal := &signals[index]; signal.isSource() {
			lastChange = signal.accessTime
		} else if followedChanges[signal.process] != lastChange && !p.isSameHost(lastChange, signal.accessTime) {
			followedChanges[signal.process], edge.IsToCheck = lastChange, signal.isCheck
			p.addAccessEdge(worker, lastChange, signal.accessTime, edge)
		}
	}
}
