package causal

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/spill"
	"reprise/internal/model/event"
)

// operationPartitions keeps reads apart from writes, so that the reads of a key that
// nothing writes are never loaded.
type operationPartitions struct {
	writes, reads *spill.Partitions[infer.Operation]
}

func (p operationPartitions) addOperation(w *worker, operation *infer.Operation) {
	target := p.reads
	if operation.IsMutation() {
		target = p.writes
	}
	target.Append(w.index, uint32(operation.Key>>16), operation)
}

// inference is the state of the infer stage.
type inference struct {
	*builder
	// isRecorded is indexed by scope.
	isRecorded []bool
}

func (b *builder) inferEdges(ctx context.Context) error {
	if err := b.addConfiguredEdges(); err != nil {
		return err
	}
	classes := b.classifyChannels()
	state := &inference{builder: b}
	hints := infer.NewHints()
	ruleContext := &infer.Context{ProcessCount: len(b.processes), Gaps: b.mergeGaps()}
	for _, current := range b.scopes.scopes {
		state.isRecorded = append(state.isRecorded, classes[current.channel].isRecorded)
		ruleContext.HasOpaque = append(ruleContext.HasOpaque, classes[current.channel].hasOpaque)
		ruleContext.HasAliases = append(ruleContext.HasAliases, current.hasAliases.Load())
	}
	for index := range b.workers {
		w := &b.workers[index]
		w.orderer = infer.NewOrderer(ruleContext, func(edges []infer.Edge) []infer.Edge {
			for index := range edges {
				b.addEdge(w, &edges[index])
			}
			return edges
		})
		if len(b.metadata.Components) > 1 {
			w.orderer.EmitToken = func(token infer.Operation) { b.tokens.addOperation(w, &token) }
		}
	}
	for _, round := range []struct {
		partitions operationPartitions
		order      func(*infer.Orderer, []infer.Operation)
	}{
		{b.keys, func(orderer *infer.Orderer, group []infer.Operation) {
			orderer.OrderKey(group, b.scopes.scopes[group[0].Scope].operations)
		}},
		{b.tokens, func(orderer *infer.Orderer, group []infer.Operation) { orderer.OrderToken(group, hints) }},
		{operationPartitions{b.opaqueRequests, spill.NewPartitions[infer.Operation](b.scanStore, 0, b.opaqueRequests.GetPartitionCount())},
			func(orderer *infer.Orderer, group []infer.Operation) { orderer.OrderOpaque(group, hints) }},
	} {
		if err := state.orderPartitions(ctx, round.partitions, round.order); err != nil {
			return err
		}
	}
	err := b.runParallel(ctx, len(b.workers), func(_ *worker, writer int) error {
		b.workers[writer].orderer = nil
		b.edges.Flush(writer)
		b.sources.Flush(writer)
		return nil
	})
	spill.FreeBuffers(b.tokens.reads, b.tokens.writes)
	return cmp.Or(err, b.scanStore.Close())
}

// mergeGaps returns the disjoint intervals in which some process lost events.
func (b *builder) mergeGaps() []infer.Interval {
	var gaps, merged []infer.Interval
	for index := range b.scans {
		gaps = append(gaps, b.scans[index].gaps...)
	}
	slices.SortFunc(gaps, func(first, second infer.Interval) int { return cmp.Compare(first.Start, second.Start) })
	for _, gap := range gaps {
		if last := len(merged) - 1; last >= 0 && gap.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, gap.End)
		} else {
			merged = append(merged, gap)
		}
	}
	return merged
}

// splitRuns iterates over the runs of consecutive elements that have equal keys.
func splitRuns[T any, K comparable](elements []T, getKey func(*T) K) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := 0, 0; start < len(elements); start = end {
			for key := getKey(&elements[start]); end < len(elements) && getKey(&elements[end]) == key; {
				end++
			}
			if !yield(elements[start:end]) {
				return
			}
		}
	}
}

func (b *builder) addConfiguredEdges() error {
	for index, configured := range b.options.Config.Edges {
		if !slices.Contains(b.options.Runs, configured.Run) {
			continue
		}
		from, fromErr := b.parseAccess(configured.From)
		to, toErr := b.parseAccess(configured.To)
		if err := cmp.Or(fromErr, toErr); err != nil {
			return fmt.Errorf("%s: edge %d: %w", infer.ConfigFileName, index+1, err)
		}
		if from.process == to.process {
			return fmt.Errorf("%s: edge %d: %q and %q are in the same process", infer.ConfigFileName, index+1, configured.From, configured.To)
		}
		b.addAccessEdge(&b.workers[0], from, to, infer.Edge{Label: b.labels.addChannel(infer.ConfigFileName), Rule: infer.RuleConfigured, Confidence: infer.Likely})
	}
	return nil
}

func (b *builder) parseAccess(text string) (accessTime, error) {
	separator := strings.LastIndexByte(text, ':')
	name := text[:max(separator, 0)]
	number, err := strconv.ParseUint(text[separator+1:], 10, 32)
	process := slices.IndexFunc(b.processes, func(process event.Process) bool { return process.Name == name })
	if err != nil || process < 0 || number == 0 || number > uint64(b.scans[process].lastEntry.access) {
		return accessTime{}, fmt.Errorf("the recording has no access %q", text)
	}
	return accessTime{process: uint32(process), access: uint32(number)}, nil
}

func (b *builder) isVetoed(edge *infer.Edge) bool {
	if edge.Confidence == infer.Recorded {
		return false
	}
	name := b.labels.getLabel(edge.Label)
	labels := infer.EdgeLabels{
		Runs: b.options.Runs, Channel: name.Channel, Key: name.Key, Rule: edge.Rule,
		From: getAccessID(edge.From).Format(b.processes), To: getAccessID(edge.To).Format(b.processes),
	}
	return slices.ContainsFunc(b.options.Config.Vetoes, func(veto infer.VetoConfig) bool { return veto.MatchEdge(&labels) })
}

func getAccessID(node infer.Node) AccessID { return AccessID{int(node.Process), uint64(node.Access)} }
