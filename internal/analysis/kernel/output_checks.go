package kernel

import (
	"slices"

	"reprise/internal/analysis/infer"
)

// A stat of a file that is the output of many scripts shows the writes of all of them. Loggers make one before each write,
// so an edge from every writer to every check would be quadratic. The access after a check follows whatever that check
// follows, so with many writers it stands for them: it is a relay. The writes themselves stay unordered.

// maxDirectSourceCount is the number of writers of a file up to which each check has edges from the writes themselves.
const maxDirectSourceCount = 8

// addOutputCheck takes a stat, which may show the size of a script's output.
func (s *Scanner) addOutputCheck(device, inode uint64, instant int64, accessNumber uint64) {
	key := hashInode(s.script, device, inode)
	if s.isOutputFile[key] && !slices.Contains(s.checkedOutputs, key) {
		s.addStatusSignal(key, signalOutputCheck, instant, accessNumber)
		s.checkedOutputs = append(s.checkedOutputs, key)
	}
}

// addOutputRelays takes each Entry, before the checks that precede it.
func (s *Scanner) addOutputRelays(entry accessTime) {
	for _, key := range s.checkedOutputs {
		s.addStatusSignal(key, signalOutputRelay, entry.time, uint64(entry.access))
	}
	s.checkedOutputs = s.checkedOutputs[:0]
}

// linkOutputChecks takes the signals of one output file by time.
func (p *Pass) linkOutputChecks(worker int, signals []fileSignal, edge infer.Edge) {
	var sources []int                // the index of the last write or relay of each process that no relay stands for, in ascending order
	checkIndexes := map[uint32]int{} // of the last check of each process
	for index := range signals {
		signal := &signals[index]
		followedCount, _ := slices.BinarySearch(sources, checkIndexes[signal.process])
		isOwn := func(source int) bool { return signals[source].process == signal.process }
		switch {
		case signal.kind == signalWrite:
			sources = append(slices.DeleteFunc(sources, isOwn), index)
		case signal.kind == signalOutputRelay && len(sources) > maxDirectSourceCount && followedCount > 1:
			sources = append(slices.DeleteFunc(sources[followedCount:], isOwn), index)
		case signal.kind == signalOutputCheck:
			for _, source := range sources[followedCount:] {
				edge.Rule, edge.IsToCheck = infer.RuleWriteRead, true
				if signals[source].kind == signalOutputRelay {
					edge.Rule = infer.RuleTiming
				}
				p.addAccessEdge(worker, signals[source].accessTime, signal.accessTime, edge)
			}
			checkIndexes[signal.process] = index
		}
	}
}
