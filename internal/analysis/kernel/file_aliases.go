package kernel

import (
	"cmp"
	"slices"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
)

// Only an open that succeeds records its resolved path. If a check, an inotify event or the creation of a lock file shows a change that no recorded
// call made under its own path, it is guessed to follow the last change of the same file name in another directory.
// An exec, and a check that is no request, follow the last change of its own path.

func (s *fileSignal) isByFileName() bool {
	return s.kind == signalClose || s.kind == signalCloseEvent || s.kind >= signalNameChange && s.kind <= signalLookup
}

// isFrequent reports whether far more keys have a source than a target.
func (s *fileSignal) isFrequent() bool {
	return s.isByFileName() || (s.kind == signalNetworkChange || s.kind == signalNetworkRead) && s.pathHash != 0
}

// AddFileOperation takes an operation of a request to the file system.
func (s *Scanner) AddFileOperation(request *traffic.Request, source *protocol.Operation) {
	addSignal := func(name []byte, kind fileSignalKind, instant int64) {
		s.addNamedSignal(string(name), kind, instant, request.GetAccess())
	}
	s.addStatusSignals(request, source)
	s.addChangeTimeSignal(request, source)
	s.addTableSignal(request, source)
	if s.source.HasSeveralHosts {
		s.addNetworkSignals(request, source)
	}
	if use := &request.File; use.MayBeLock && source.Kind == protocol.KindRead {
		addSignal(source.Key, signalLockCheck, request.Reply.Last.Time)
	} else if use.MayBeLock { // before its own change
		addSignal(source.Key, signalLockCheck, request.Send.Last.Time-1)
	}
	switch use := &request.File; {
	case use.ShowsChange:
		if addSignal(source.Key, signalNameCheck, request.Reply.Last.Time); use.HasCloseEvent {
			addSignal(source.Key, signalCloseEvent, request.Reply.Last.Time)
		}
	case use.MayCreate || use.ChangesNames:
		change := s.newNamedSignal(string(source.Key), signalNameChange, request.Send.Last.Time, request.GetAccess())
		change.isAbsent = source.Kind == protocol.KindDelete
		s.fileSignals = append(s.fileSignals, change)
		if old := &request.Operations[0]; old != source { // a rename
			addSignal(old.Key, signalOldName, request.Send.Last.Time)
			addSignal(source.Key, signalNewName, request.Send.Last.Time)
		}
	}
}

// listRenamedKeys maps the key and pathHash of each renamed file to those of its new path, if that key has a target.
func (p *Pass) listRenamedKeys(hasTarget map[uint64]bool) map[[2]uint64][2]uint64 {
	newKeys := map[[2]uint64][2]uint64{}
	for process := 0; process < len(p.scans) && len(hasTarget) > 0; process++ {
		var oldKey [2]uint64
		for _, signal := range p.scans[process].fileSignals {
			if key := [2]uint64{signal.key, uint64(signal.pathHash)}; signal.kind == signalOldName {
				oldKey = key
			} else if signal.kind == signalNewName && hasTarget[signal.key] && key != oldKey {
				newKeys[oldKey] = key
			}
		}
	}
	return newKeys
}

// matchSignalsOfName takes the signals of one file name by time, and reorders them.
func (p *Pass) matchSignalsOfName(worker int, signals []fileSignal) {
	isClose := signals[0].kind <= signalCloseEvent
	channel, rule := traffic.FileChannelName, infer.RuleWriteRead
	if isClose {
		channel, rule = "inotify", infer.RuleCloseNotify
	}
	lastSources, followedSources := map[uint32]accessTime{}, map[uint32]accessTime{}
	followedOwnSources := map[[2]uint32]accessTime{} // by process and pathHash
	// originalSources has, by the process and access of a signalLockCheck, the last source that can have created the name that it found.
	originalSources := map[[2]uint32]accessTime{}
	creations := map[uint32]accessTime{} // that source by pathHash, if the name has not been removed from any directory since
	var lastSource accessTime
	for index := range signals {
		signal, guessedSource := &signals[index], lastSource
		if original, isKnown := originalSources[[2]uint32{signal.process, signal.access}]; isKnown && signal.kind == signalLockCheck {
			guessedSource = original
		}
		if signal.isSource() {
			lastSources[signal.pathHash], lastSource = signal.accessTime, signal.accessTime
			if creations[signal.pathHash] = lastSource; signal.isAbsent {
				creations = map[uint32]accessTime{}
			}
		} else if signal.kind == signalNameExists {
			if _, isKnown := creations[signal.pathHash]; !isKnown && signal.time != unknownAgeTime { // otherwise a change of its entries has set st_ctime
				creations[signal.pathHash] = lastSource
			}
			originalSources[[2]uint32{signal.process, signal.access}] = creations[signal.pathHash]
		} else if ownSource, hasSource := lastSources[signal.pathHash]; signal.kind == signalLookup {
			if pair := [2]uint32{signal.process, signal.pathHash}; followedOwnSources[pair] != ownSource {
				followedOwnSources[pair] = ownSource
				p.addAccessEdge(worker, ownSource, signal.accessTime, infer.Edge{Label: p.AddChannelLabel(channel), Rule: rule, Confidence: infer.Likely, IsToCheck: signal.isCheck})
			}
		} else if (!hasSource || signal.kind == signalLockCheck && ownSource != guessedSource) && followedSources[signal.process] != guessedSource {
			followedSources[signal.process] = guessedSource
			p.addAccessEdge(worker, guessedSource, signal.accessTime, infer.Edge{Label: p.AddChannelLabel(channel), Rule: rule, Confidence: infer.Guess, IsToCheck: signal.isCheck})
		}
	}
	if isClose {
		slices.SortStableFunc(signals, func(first, second fileSignal) int { return cmp.Compare(first.pathHash, second.pathHash) })
		for ofPath := range splitRuns(signals, func(signal *fileSignal) uint32 { return signal.pathHash }) {
			p.matchSignalsOfFile(worker, ofPath)
		}
	}
}

// listNameChangeTimes returns those of each signalNameChange by key, in ascending order.
func (p *Pass) listNameChangeTimes() map[uint64][]int64 {
	byKey := map[uint64][]int64{}
	for process := range p.scans {
		for _, signal := range p.scans[process].fileSignals {
			if signal.kind == signalNameChange {
				byKey[signal.key] = append(byKey[signal.key], signal.time)
			}
		}
	}
	for _, times := range byKey {
		slices.Sort(times)
	}
	return byKey
}
