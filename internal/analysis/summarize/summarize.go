// Package summarize derives the activity.Summary of a script start from its events, or from its segment headers alone.
package summarize

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
)

// Summarizer summarizes the scripts of one log. It is safe for concurrent use.
type Summarizer struct {
	log       event.Log
	processes []event.Process
	resolver  *traffic.Resolver
	source    *access.Source
	// tree makes each step part of the summary of its script.
	tree *event.ProcessTree
}

// New returns a summarizer that decodes the peers of services with their protocols.
func New(log event.Log, services []traffic.Service) *Summarizer {
	source, processes := access.NewSource(log), log.ListProcesses()
	return &Summarizer{log, processes, traffic.NewResolver(source, services), source, event.NewProcessTree(processes)}
}

// GetTree returns the tree of the log's processes.
func (s *Summarizer) GetTree() *event.ProcessTree { return s.tree }

// ListScripts returns the index of the first process of each script whose registration is saved.
func (s *Summarizer) ListScripts() []int {
	return slices.DeleteFunc(s.tree.ListScripts(), func(index int) bool {
		return s.processes[index].Script.StartTime.IsZero()
	})
}

// DescribeStart returns what the manifest says of the script whose first process is rootIndex. The Lifetime is only its
// start.
func (s *Summarizer) DescribeStart(rootIndex int) activity.Start {
	script := s.processes[rootIndex].Script
	startTime := activity.NewTime(script.StartTime)
	start := activity.Start{
		ID: activity.NewStartID(startTime, script.ID), Script: script.ID, Run: script.Run, Name: script.Name,
		Host:  script.Host,
		Agent: script.Agent, Program: hashProgram(script.Argv), Lifetime: activity.Interval{Start: startTime, End: startTime},
		Outcome: getOutcome(s.processes[rootIndex : rootIndex+1]),
	}
	start.Labels = recording.ListLabels(script)
	slices.Sort(start.Labels)
	isStep := func(index int) bool { return s.processes[index].Parent == event.NoParent }
	for _, index := range s.tree.ListFamily(rootIndex) {
		process := &s.processes[index]
		start.AccessCount += process.AccessCount
		isRecorded := process.Recorded || slices.ContainsFunc(s.tree.ListChildren(index), isStep) // such as sudo
		start.HasGap = start.HasGap || !isRecorded || slices.ContainsFunc(process.Gaps, mayHideCalls)
		start.HasLostCalls = start.HasLostCalls || slices.ContainsFunc(process.Gaps, isFromFault)
	}
	return start
}

func isFromFault(gap event.Gap) bool {
	return gap.Kind == event.GapLostTail || gap.Kind == event.GapRefused || gap.Kind == event.GapOverflow ||
		gap.Kind == event.GapDataLoss
}

func mayHideCalls(gap event.Gap) bool {
	return gap.Kind != event.GapConcurrentThreads && gap.Kind != event.GapUnsupportedCall &&
		gap.Kind != event.GapStillRunning
}

// getOutcome takes a slice with only the first process of a script.
func getOutcome(root []event.Process) activity.Outcome {
	hasGap := func(kinds ...event.GapKind) bool {
		return slices.ContainsFunc(root[0].Gaps, func(gap event.Gap) bool { return slices.Contains(kinds, gap.Kind) })
	}
	switch {
	case root[0].WaitStatus == 0, root[0].Script.IsStep() && root[0].WaitStatus > 0: // its absent caller decides
		return activity.OutcomePassed
	case !recording.HasFailedScript(root) && hasGap(event.GapStillRunning, event.GapUnverified):
		return activity.OutcomeOpen
	default:
		return activity.OutcomeFailed
	}
}

// hashProgram covers the program's name and its first argument that may be a file of code. Other arguments vary between
// starts.
func hashProgram(argv []string) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for index, argument := range argv {
		extension := strings.TrimPrefix(path.Ext(argument), ".")
		isFile := extension != "" && strings.Trim(extension, "abcdefghijklmnopqrstuvwxyz") == "" &&
			!strings.ContainsAny(argument, " =:")
		if index == 0 || isFile {
			_, _ = digest.WriteString(path.Base(argument))
		}
		if isFile {
			break
		}
	}
	return digest.Sum64()
}

// Options adjust one summary.
type Options struct {
	// Until, unless it is 0, omits the calls that began after it, by the clock of the host.
	Until activity.Time
	// NeedsMessage asks for MessageTokens even if the script has passed.
	NeedsMessage bool
	// Message is a text whose words are added to MessageTokens.
	Message string
	// Resources are those of the segment headers, which alone name the processes and System V objects that the script has
	// used.
	Resources []resource.Use
	// References correct a host whose wall clock is wrong.
	References References
	// IsNeeded, if not nil, selects the uses that become coarse last if there are too many.
	IsNeeded func(*activity.Use) bool
}

// SummarizeScript decodes all processes of the script whose first process is rootIndex, those of its steps too.
// If the uses are too many and options has no IsNeeded, it keeps those that the script's last output names.
func (s *Summarizer) SummarizeScript(ctx context.Context, rootIndex int, options Options) (*activity.Summary, error) {
	script := s.processes[rootIndex].Script
	reader := newScriptReader(script, s.newScriptClock(script, options.References), s.DescribeStart(rootIndex), options)
	for _, processIndex := range s.tree.ListFamily(rootIndex) {
		if err := reader.readProcess(ctx, s, processIndex); err != nil {
			return nil, err
		}
	}
	summary := reader.finishSummary()
	if options.IsNeeded == nil && reader.hasDroppedUses && len(summary.MessageTokens) > 0 {
		options.IsNeeded = NewTokenFilter(summary.MessageTokens)
		return s.SummarizeScript(ctx, rootIndex, options)
	}
	summary.CorrectClock(reader.clock.startOffset)
	return summary, nil
}

// NewTokenFilter returns the Options.IsNeeded for the uses whose target ends with one of tokens. An audit may read more
// keys than a summary holds, and then report one of the first.
func NewTokenFilter(tokens []uint32) func(*activity.Use) bool {
	return func(use *activity.Use) (isNamed bool) {
		activity.VisitTokens(use.Target, func(token uint32) bool {
			isNamed = slices.Contains(tokens, token)
			return true
		})
		return isNamed
	}
}

// SummarizeRequests is SummarizeScript for only the requests that readRequests passes on for each process of the
// script.
func (s *Summarizer) SummarizeRequests(
	rootIndex int, options Options, readRequests func(processIndex int, handle func(*traffic.Request)) error,
) (*activity.Summary, error) {
	script := s.processes[rootIndex].Script
	reader := newScriptReader(script, s.newScriptClock(script, options.References), s.DescribeStart(rootIndex), options)
	for _, processIndex := range s.tree.ListFamily(rootIndex) {
		err := readRequests(processIndex, func(request *traffic.Request) {
			reader.lastTime = max(request.Send.Last.Time, request.Reply.Last.Time)
			reader.start.Lifetime.End = max(reader.start.Lifetime.End, reader.convertTime(reader.lastTime))
			reader.addRequest(request)
		})
		if err != nil {
			return nil, err
		}
	}
	summary := reader.finishSummary()
	summary.CorrectClock(reader.clock.startOffset)
	return summary, nil
}

// AddCoarseTail adds to the summary of a script that is still running what it may do from now on: anything, to each of
// its peers.
func AddCoarseTail(summary *activity.Summary) {
	uses, isAdded := newUseSet(&event.Script{Run: summary.Run, Host: summary.Host}, summary.Lifetime.Start, nil),
		map[string]bool{}
	for _, use := range summary.Uses {
		if uses.addUse(use); use.Kind == activity.KindPeer && !isAdded[use.Peer] {
			use.Interval, isAdded[use.Peer] = activity.Interval{Start: summary.Lifetime.End, End: activity.MaxTime}, true
			uses.addUse(uses.convertToCoarse(use))
		}
	}
	summary.Uses = uses.listUses()
}

// ListCoarseSummaries summarizes the scripts of a manifest, which were on one host. The first has the uses of all.
func ListCoarseSummaries(manifest *recording.Manifest) (summaries []*activity.Summary) {
	processes := manifest.ListProcesses()
	s := &Summarizer{processes: processes, tree: event.NewProcessTree(processes)}
	var lifetime activity.Interval
	for _, rootIndex := range s.ListScripts() {
		start := s.DescribeStart(rootIndex)
		start.IsCoarse = true
		for _, index := range s.tree.ListFamily(rootIndex) {
			if processes[index].Parent == event.NoParent { // a step may outlast its script
				start.Lifetime.End = max(start.Lifetime.End, activity.NewTime(manifest.GetLifetime(processes, index).End))
			}
		}
		summaries, lifetime = append(summaries, &activity.Summary{Start: start}), lifetime.Join(start.GetOpenLifetime())
	}
	if len(summaries) > 0 {
		summaries[0].Uses = listCoarseUses(manifest, lifetime)
	}
	return summaries
}

func listCoarseUses(manifest *recording.Manifest, lifetime activity.Interval) []activity.Use {
	script := &manifest.Scripts[len(manifest.Scripts)-1] // one without a registration sorts first
	uses := newUseSet(script, lifetime.Start, nil)
	for _, peer := range manifest.ListPeers() {
		if name, isShared := formatPeer(script, parsePeer(peer)); isShared {
			uses.addUse(uses.convertToCoarse(activity.Use{Kind: activity.KindPeer, Peer: name, Interval: lifetime}))
		}
	}
	uses.addLoopbackAliases()
	resources := slices.Clone(manifest.Resources)
	for index := range manifest.Scripts {
		resources = append(resources, resource.ListInheritedUses(&manifest.Scripts[index])...)
		if manifest.Scripts[index].Processor == "" { // an agent of release 0.1.0 listed none
			resources = append(resources, resource.Any)
		}
	}
	for _, listed := range resources {
		use := activity.Use{Flags: activity.FlagLocal, Interval: lifetime, WriteTime: lifetime.End}
		switch {
		case listed == resource.Any || listed == resource.Unknown:
			use.Namespace = activity.HashHostFiles(script.Host)
			uses.addUse(uses.convertToCoarse(use))
		case listed.IsWrite() && !listed.IsGuess() && !listed.IsKernelObject():
			use.Namespace = hashFileNamespace(listed.GetName())
			uses.addUse(uses.convertToCoarse(use))
		}
	}
	uses.addHeaderUses(resources, lifetime)
	// No term lists these reads. They select the writers of its files if the events cannot be decoded.
	listed, isListed := uses.listUses(), map[uint64]bool{}
	for _, file := range resources {
		isFile := file != resource.Any && file != resource.Unknown && !file.IsKernelObject() && !file.IsPort()
		use := activity.Use{Flags: activity.FlagLocal, Namespace: hashFileNamespace(file.GetName()), Interval: lifetime}
		if isFile && len(listed) < activity.MaxUseCount && !isListed[use.Namespace] {
			use = uses.convertToCoarse(use)
			use.Flags, use.ReadTime, use.WrittenFields = use.Flags|activity.FlagImplied, lifetime.Start, 0
			listed, isListed[use.Namespace] = append(listed, use), true
		}
	}
	return listed
}
