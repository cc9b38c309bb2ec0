package experiment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/replay/counterfactual"
)

// propagation follows one change from process to process: through pipes, sockets and files, exit statuses, and the memory that a child
// inherits.
type propagation struct {
	*Tester
	trialOutcome
	// injected holds the bytes that the change introduced.
	injected []byte
	// trials holds the changes of each process so far, and isPending marks those that have not run with all of them.
	trials    map[int]*counterfactual.Trial
	isPending map[int]bool
	// effects holds that of the last trial of each process that failed.
	effects    map[int]finding.Effect
	trialCount int
}

// followChange runs a process with changes, and then each process to which something different is passed. It makes the changes of others
// too.
func (t *Tester) followChange(ctx context.Context, start causal.AccessID, changes counterfactual.Changes,
	others ...inputChange) trialOutcome {
	const maxTrialCount = 48
	p := &propagation{Tester: t, trialOutcome: trialOutcome{isComplete: true}, isPending: map[int]bool{start.Process: true},
		effects: map[int]finding.Effect{},
		trials:  map[int]*counterfactual.Trial{start.Process: {Process: start.Process, StartAccess: start.Number, Changes: changes}}}
	for _, change := range changes.Streams {
		p.injected = append(append(p.injected, ' '), change.New...)
		for _, made := range t.ByScript[t.GetScriptIndex(start.Process)] {
			if made.GetAccessID() == (causal.AccessID{Process: start.Process, Number: change.Access}) &&
				bytes.Equal(made.Received, change.Old) && (!made.HasMutation() || t.Baseline.IsOfIterations()) {
				p.trials[start.Process].Respond = t.newRepeatingResponder(made, change.New)
			}
		}
	}
	for _, change := range changes.Files {
		p.injected = append(append(p.injected, ' '), change.Content...)
	}
	for _, other := range others {
		p.changeTrial(other.start, func(trial *counterfactual.Trial) {
			trial.Streams, trial.Files = slices.Concat(trial.Streams, other.Streams), slices.Concat(trial.Files, other.Files)
			trial.SucceededAccesses = slices.Concat(trial.SucceededAccesses, other.SucceededAccesses)
		})
	}
	for len(p.isPending) > 0 && p.effects[t.Failure.ID.Process] != finding.EffectPassed && p.trialCount < maxTrialCount {
		processIndex := slices.MinFunc(slices.Collect(maps.Keys(p.isPending)), p.compareEnds)
		delete(p.isPending, processIndex)
		p.runProcess(ctx, *p.trials[processIndex], maxTrialCount)
	}
	// A failed child may pass without its parent doing so. The failure is then gone all the same, or was not that child's.
	p.hasUnfollowedInput = p.hasUnfollowedInput && p.isComplete
	p.isComplete, p.effect = p.isComplete && len(p.isPending) == 0 && !p.hasUnfollowedInput, finding.EffectNone
	for _, link := range t.Failure.Chain {
		if found, hasRun := p.effects[link.ID.Process]; hasRun && found != finding.EffectNone &&
			(found != finding.EffectPassed || link.ID == t.Failure.ID) {
			p.effect = found
			return p.trialOutcome
		}
	}
	if !p.isComplete {
		p.effect = finding.EffectUnknown
	}
	return p.trialOutcome
}

// newRepeatingResponder gives a script that polls the changed reply again, until it is clear that it would go on waiting.
func (t *Tester) newRepeatingResponder(changed *graph.Request, reply []byte) func(string, []byte) []byte {
	const maxRepetitionCount = 200
	repetitionCount := 0
	return func(peerAddress string, sent []byte) []byte {
		if peerAddress != changed.Address || !bytes.Equal(sent, changed.Sent) {
			return t.answerRequest(peerAddress, sent)
		} else if repetitionCount++; repetitionCount > maxRepetitionCount {
			return nil
		}
		return reply
	}
}

// compareEnds puts processes in the order of their ends, and so a child before its parent.
func (p *propagation) compareEnds(first, second int) int {
	_, firstEnd := p.GetTimeSpan(first)
	_, secondEnd := p.GetTimeSpan(second)
	return cmp.Or(firstEnd.Compare(secondEnd), second-first)
}

// runProcess runs one trial and then, for each child that it starts, one in which the copy continues as that child.
func (p *propagation) runProcess(ctx context.Context, trial counterfactual.Trial, maxTrialCount int) {
	processIndex := getLastProcess(&trial)
	var compared *comparison
	var newRequests []newRequest
	observed := trial
	observed.Respond = func(peerAddress string, sent []byte) []byte {
		if len(newRequests) < graph.MaxObservationCount {
			newRequests = append(newRequests, newRequest{peerAddress, bytes.Clone(sent)})
		}
		if trial.Respond == nil {
			return p.answerRequest(peerAddress, sent)
		}
		return trial.Respond(peerAddress, sent)
	}
	if p.trialCount++; p.trialCount <= maxTrialCount {
		compared = p.runWithControl(ctx, observed)
	}
	if compared == nil {
		p.isComplete = false
		return
	}
	control, result := compared.control, compared.result
	// A control that makes other requests than the recording, as threads that share connections may, proves no absence of an effect.
	p.isComplete = p.isComplete && len(control.Skipped) == 0 && control.NewSendCount == 0
	if control.Arguments != nil {
		p.compareArguments(processIndex, control.Arguments, result.Arguments)
		p.hasUnfollowedInput = p.hasUnfollowedInput ||
			!slices.Equal(control.Environment, result.Environment) && !p.isResultUnused(processIndex)
	} else if p.effects[processIndex] = compared.getEffect(p.injected); control.HasExited != result.HasExited {
		p.isComplete = false
	} else if !control.HasExited && p.IsOwn(processIndex) && len(trial.Descendants) == 0 {
		p.isComplete = false // it may have stopped before it passed the change on
	}
	if processIndex == p.Failure.ID.Process {
		message := getLastLine(control)
		isErrorGone := len(message) > 0 && !compared.hasPrinted(message) ||
			p.effects[p.Failure.GetOrigin().ID.Process] == finding.EffectPassed
		p.isErrorIgnored = isErrorGone && compared.failsWithoutNewOutput()
	}
	p.isBlocked = p.isBlocked || result.IsBlocked && p.IsInChain(processIndex)
	if result.NewSendCount > control.NewSendCount {
		p.hasTakenNewPath, p.newRequests = true, append(p.newRequests, newRequests...)
	}
	for _, number := range compared.listSkipped() {
		p.skipped = append(p.skipped, causal.AccessID{Process: processIndex, Number: number})
	}
	for _, made := range p.ByScript[p.GetScriptIndex(processIndex)] {
		if made.ID.Process == processIndex && compared.hasSkippedCall(made.Access) && p.isFileChangeObserved(made) {
			p.hasUnfollowedInput = true
		}
	}
	if slices.ContainsFunc(result.UnknownPaths, func(name string) bool { return !slices.Contains(control.UnknownPaths, name) }) {
		p.hasUnfollowedInput = true
	}
	for _, write := range compared.listChangedWrites() {
		p.writes = append(p.writes, finding.ChangedWrite{Write: write, Process: processIndex})
		p.passWrite(processIndex, write)
	}
	if result.HasExited && control.HasExited && result.ExitCode != control.ExitCode {
		p.hasTakenNewPath = p.hasTakenNewPath || control.ExitCode == 0
		p.passExitCode(ctx, processIndex, result.ExitCode)
	}
	for index := processIndex + 1; index < len(p.Processes) && p.effects[p.Failure.ID.Process] != finding.EffectPassed; index++ {
		if child := &p.Processes[index]; child.Parent == processIndex && slices.Contains(control.Forks, child.ForkAccess) {
			if !slices.Contains(result.Forks, child.ForkAccess) {
				p.skipChild(index)
			} else if p.trials[index] == nil {
				childTrial := trial
				childTrial.Descendants = append(slices.Clone(trial.Descendants), index)
				p.runProcess(ctx, childTrial, maxTrialCount)
			}
		}
	}
}

func (p *propagation) skipChild(processIndex int) {
	for _, made := range p.ByScript[p.GetScriptIndex(processIndex)] {
		if p.IsInSubtree(made.ID.Process, processIndex) {
			p.skipped, p.hasUnfollowedInput = append(p.skipped, made.GetAccessID()), p.hasUnfollowedInput || p.isFileChangeObserved(made)
		}
	}
}

// compareArguments notes the arguments that differ. The program cannot run with them, which matters if anything depends on its result.
func (p *propagation) compareArguments(processIndex int, expected, actual []string) {
	if slices.Equal(expected, actual) {
		return
	}
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			p.writes = append(p.writes, finding.ChangedWrite{Write: counterfactual.Write{Old: []byte(expected[index]),
				New: []byte(actual[index])}, Process: processIndex})
		}
	}
	p.isComplete = p.isComplete && p.isResultUnused(processIndex)
}

// isResultUnused reports whether a program only slept, printed or stored its input, and nothing that led to the failure read the result.
// Any other may be a test, whose exit status depends on that input.
func (p *propagation) isResultUnused(processIndex int) bool {
	hasOwnEffect := len(p.FindTrace(processIndex).Lines) > 0 ||
		slices.ContainsFunc(p.GetTimeline(processIndex).Blocks,
			func(block *inspect.Block) bool { return block.Kind == inspect.BlockInSleep })
	for _, made := range p.ByScript[p.GetScriptIndex(processIndex)] {
		if p.IsInSubtree(made.ID.Process, processIndex) && made.MayHaveWritten() {
			if hasOwnEffect = true; p.isFileChangeObserved(made) {
				return false
			}
		}
	}
	return hasOwnEffect && p.Processes[processIndex].WaitStatus == 0 &&
		len(p.listEdgesFrom(processIndex, 1, func(edge *causal.Edge) bool {
			return edge.Rule == infer.RuleSendReceive
		})) == 0 &&
		len(p.listReadsBack(processIndex, nil)) == 0
}

// isFileChangeObserved reports whether made changed a file whose state, or the listing of whose directory, a process on the way to the
// failure then read.
func (p *propagation) isFileChangeObserved(made *graph.Request) bool {
	return made.IsFile && made.HasMutation() && slices.ContainsFunc(p.Observations, func(later *graph.Request) bool {
		return later.IsFile && later.Position > made.Position && !later.HasMutation() && later.Opening != made.GetAccessID() &&
			slices.ContainsFunc(made.Operations, func(change *graph.Operation) bool {
				return !change.IsOnLock() && graph.MayOverlap(change, later.Operations[0])
			})
	})
}

// listEdgesFrom returns the recorded edges from a process to the others of its script and to the ancestors of the failure, in order of
// access. It may omit those that start before firstAccess.
func (p *propagation) listEdgesFrom(
	sender int, firstAccess uint64, isSelected func(*causal.Edge) bool,
) (edges []causal.Edge) {
	firstPeriod, _ := p.Index.LocateEntry(causal.AccessID{Process: sender, Number: firstAccess})
	const maxAccessDistance = 100_000
	start, _ := p.GetTimeSpan(sender)
	for index := range p.Processes {
		isAncestor := slices.ContainsFunc(p.Ancestors, func(known *graph.Ancestor) bool { return known.ID.Process == index })
		if index == sender || !isAncestor && p.GetScriptIndex(index) != p.GetScriptIndex(sender) || p.HasEndedBefore(index, start) ||
			p.Index.CountEdgesTo(index)[sender] == 0 {
			continue
		}
		end := causal.AccessID{Process: index, Number: recording.GetLastAccess(&p.Processes[index])}
		found, err := p.ListFilteredEdges(end,
			maxAccessDistance, causal.EdgeFilter{FirstPeriod: firstPeriod}, func(edge *causal.Edge) bool {
				return edge.From.Process == sender && isSelected(edge)
			})
		p.KeepReadError(err)
		slices.Reverse(found)
		edges, p.isComplete = append(edges, found...), p.isComplete && err == nil
	}
	return edges
}

// changeTrial edits the trial of a process, which starts at the latest at an access. It becomes pending if that adds anything.
func (p *propagation) changeTrial(id causal.AccessID, change func(*counterfactual.Trial)) {
	trial := cmp.Or(p.trials[id.Process], &counterfactual.Trial{Process: id.Process, StartAccess: id.Number})
	previous := fmt.Sprint(trial.Changes)
	p.trials[id.Process], trial.StartAccess = trial, min(trial.StartAccess, id.Number)
	if change(trial); fmt.Sprint(trial.Changes) != previous {
		p.isPending[id.Process] = true
	}
}

// listExitWaits returns the accesses from which a trial can change the exit status that a process passed on.
func (p *propagation) listExitWaits(ctx context.Context, sender int) (waits []causal.AccessID) {
	isExitWait := func(edge *causal.Edge) bool { return edge.Rule == infer.RuleExitWait }
	for _, edge := range p.listEdgesFrom(sender, p.Processes[sender].AccessCount, isExitWait) {
		// A copy cannot start at the delivery of SIGCHLD. A trial reports a recording that cannot be read.
		if record, _ := p.ReadAccess(ctx, edge.To); record != nil && record.GetCall() == event.CallSignal {
			edge.To.Number++
		}
		waits = append(waits, edge.To)
	}
	return waits
}

func (p *propagation) passExitCode(ctx context.Context, sender, exitCode int) {
	for _, wait := range p.listExitWaits(ctx, sender) {
		p.changeTrial(wait, func(trial *counterfactual.Trial) {
			if trial.WaitStatuses == nil {
				trial.WaitStatuses = map[uint32]int64{}
			}
			trial.WaitStatuses[p.Processes[sender].PID] = int64(exitCode) << 8
		})
	}
}

// passWrite changes the input of the process that receives a write.
func (p *propagation) passWrite(sender int, write counterfactual.Write) {
	if write.Path != "" {
		p.passFile(sender, write)
		return
	}
	firstAccess := uint64(1)
	if len(write.Old) > 0 && len(write.Accesses) > 0 {
		firstAccess = slices.Min(write.Accesses)
	}
	edges := p.listEdgesFrom(sender, firstAccess, func(edge *causal.Edge) bool {
		return edge.Rule == infer.RuleSendReceive && slices.Contains(write.Accesses, edge.From.Number) ||
			edge.Rule == infer.RuleCloseEOF && len(write.Old) == 0
	})
	if len(edges) == 0 {
		p.isComplete = p.passThroughService(sender, write) && p.isComplete && len(write.Old) > 0
		// A process reads the recorded bytes from its own pipe, as for a here-string. Those by which an event loop wakes itself are all
		// equal.
		if content := slices.Concat(write.Old, write.New); write.IsPipe && len(slices.Compact(content)) > 1 {
			p.hasUnfollowedInput = true
		}
		return
	}
	p.changeStream(edges[0].To, write.Old, write.New)
}

// passThroughService changes the later replies that returned the value of a request, and reports whether it could change them all.
func (p *propagation) passThroughService(sender int, write counterfactual.Write) (isPassed bool) {
	// A stand-in gives a changed query its recorded reply, and does not know what a changed command does to later ones.
	changed := p.FindRequest(finding.ChangedWrite{Write: write, Process: sender})
	isPassed = changed == nil || changed.HasMutation() && !changed.IsRefused() &&
		!(changed.IsOpaque && slices.ContainsFunc(p.Observations, func(later *graph.Request) bool {
			return later.ChannelID == changed.ChannelID && later.Position > changed.Position && !later.HasMutation()
		})) || changed.Transaction.ID != 0 && !changed.IsRefused() && !changed.IsQuery()
	for _, pair := range p.listReadsBack(sender, write.Accesses) {
		written, read := pair[0], pair[1]
		var changes []counterfactual.Changes
		if value := rewriteValue(written.Value.Bytes, write); value != nil && read.HasObserved(written) && !read.IsFile {
			changes = p.listChanges(read, finding.Alternative{Value: value, Restored: written, Undone: written})
		}
		if isPassed = isPassed && len(changes) > 0; len(changes) > 0 {
			p.changeStream(read.GetAccessID(), changes[0].Streams[0].Old, changes[0].Streams[0].New)
		}
	}
	return isPassed
}

func (p *propagation) changeStream(id causal.AccessID, old, replacement []byte) {
	p.changeTrial(id, func(trial *counterfactual.Trial) {
		added := counterfactual.StreamChange{Access: id.Number, Old: old, New: replacement}
		if index := slices.IndexFunc(trial.Streams,
			func(known counterfactual.StreamChange) bool { return known.Access == added.Access }); index >= 0 {
			trial.Streams = slices.Replace(slices.Clone(trial.Streams), index, index+1, added)
		} else {
			trial.Streams = append(slices.Clip(trial.Streams), added)
		}
	})
}

// passFile changes the next read of a file by another process of the failure.
func (p *propagation) passFile(sender int, write counterfactual.Write) {
	start, _ := p.GetTimeSpan(sender)
	inode, reuse := p.findWrittenInode(sender, write.Path)
	isSizeVisible := len(write.Old) == 0 || len(write.New) == 0
	if isSizeVisible && p.isRenamedAfter(write.Path, start) {
		p.hasUnfollowedInput = true // a status check of the new path has no inode
	}
	for _, observed := range slices.Backward(p.Observations) {
		isSameFile := inode[1] != 0 && observed.Inode == inode // after a rename or a link
		read := graph.FindFirst(observed.Operations, func(own *graph.Operation) bool {
			// A status check also shows whether the file is empty.
			return own.IsFile && own.IsRead() && (own.Target == write.Path || isSameFile && !own.IsLink && !own.IsOnLock()) &&
				(own.Value.State != protocol.StateExists || isSizeVisible && observed.ID.Process != sender)
		})
		if read == nil || observed.SendTime.Before(start) ||
			observed.ID.Process == sender && (len(write.Accesses) == 0 || observed.Access < write.Accesses[0]) {
			continue
		}
		if read.Target != write.Path && reuse != nil && reuse.Position < observed.Position {
			p.hasUnfollowedInput = p.hasUnfollowedInput || bytes.Contains(read.Value.Bytes, write.Old)
			continue
		}
		// A process that reads through the descriptor by which it wrote has an offset that a changed file does not follow.
		isOwn := observed.ID.Process == sender
		if isOwn && (observed.Opening.Process != sender || observed.Opening.Number < write.Accesses[0]) ||
			!bytes.Contains(read.Value.Bytes, write.Old) {
			p.isComplete = false
			return
		}
		p.changeTrial(observed.GetStart(), func(trial *counterfactual.Trial) {
			changed := counterfactual.FileChange{Path: read.Target, Content: bytes.Replace(read.Value.Bytes, write.Old, write.New, 1)}
			if isOwn {
				changed.Opening = observed.Opening.Number
			}
			isSameRead := func(known counterfactual.FileChange) bool {
				return known.Path == changed.Path && known.Opening == changed.Opening
			}
			if index := slices.IndexFunc(trial.Files, isSameRead); index >= 0 {
				trial.Files = slices.Replace(slices.Clone(trial.Files), index, index+1, changed)
			} else {
				trial.Files = append(slices.Clip(trial.Files), changed)
			}
		})
	}
}

// findWrittenInode returns the file that sender last wrote at name, or zero. reuse is the next write to
// that inode by another path, after which it may be a new file. It may be nil.
func (p *propagation) findWrittenInode(sender int, name string) (inode [2]uint64, reuse *graph.Request) {
	for _, made := range p.ByScript[p.GetScriptIndex(sender)] {
		switch {
		case made.Inode[1] == 0 || !made.HasMutation() || made.Operations[0].IsOnLock():
		case made.ID.Process == sender && made.Operations[0].Target == name:
			inode, reuse = made.Inode, nil
		case made.Inode == inode && made.Operations[0].Target != name:
			reuse = cmp.Or(reuse, made)
		}
	}
	return inode, reuse
}

// isRenamedAfter reports whether a rename on the way to the failure moved the file name, or a directory above it, after instant.
func (p *propagation) isRenamedAfter(name string, instant time.Time) bool {
	return slices.ContainsFunc(p.ByScript[p.GetScriptIndex(p.Failure.ID.Process)], func(made *graph.Request) bool {
		return made.IsFile && made.SendTime.After(instant) && made.Call.IsRename() &&
			strings.HasPrefix(name+"/", made.Operations[0].Target+"/")
	})
}

// listReadsBack returns pairs of a write to a service and a later read of it by the failure, which a stand-in answers
// as recorded. The write is made by one of the accesses of a process or, if they are nil, by any of it or a descendant.
func (p *propagation) listReadsBack(sender int, accesses []uint64) (pairs [][2]*graph.Operation) {
	for _, made := range p.ByScript[p.GetScriptIndex(sender)] {
		isSent := func(number uint64) bool {
			// The writes of a transaction belong to its commit.
			return made.ID.Process == sender && number <= made.LastSendAccess &&
				(number >= made.FirstAccess || made.Transaction.IsCommitted)
		}
		if !p.IsInSubtree(made.ID.Process, sender) || accesses != nil && !slices.ContainsFunc(accesses, isSent) {
			continue
		}
		for _, write := range made.Operations {
			if !write.IsWrite() || write.IsBookkeeping() || write.Extent == protocol.ExtentDescendants {
				continue
			}
			_, after := p.ListNeighbors(write)
			for _, later := range after {
				if later.IsBlindWrite() && later.Target == write.Target && !p.IsReadModifyWrite(later) {
					break
				} else if later.IsRead() && !later.IsImplicitRead() && slices.Contains(p.Observations, later.Request) {
					pairs = append(pairs, [2]*graph.Operation{write, later})
				}
			}
		}
	}
	return pairs
}
