package infer_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
)

// request is what a decoder would emit. Its process sends it on its only connection.
type request struct {
	name            string
	process, thread int
	start, end      int64
	address         int
	operations      []protocol.Operation
	// snapshot is the request that took the snapshot of the reads that have IsSnapshotRead.
	snapshot *request
	isOpaque bool
	// first is the first operation that recording.addRequest made of it.
	first infer.Operation
}

// recording turns requests into operations, as package causal does.
type recording struct {
	context    infer.Context
	operations []infer.Operation
	footprints map[uint64]protocol.Operation
	requests   map[[2]uint32]*request // by process and number
	// requestCounts and effectCounts are by process.
	requestCounts, effectCounts map[int]uint32
	// partSize divides large components if it is not 0. partCount is that of the last component.
	partSize, partCount int
}

func newRecording(addresses ...infer.Address) *recording {
	r := &recording{footprints: map[uint64]protocol.Operation{}, requests: map[[2]uint32]*request{}, requestCounts: map[int]uint32{}, effectCounts: map[int]uint32{}}
	if len(addresses) == 0 {
		addresses = []infer.Address{{Protocol: "store"}}
	}
	for index := range addresses {
		address := &addresses[index]
		address.ChannelID, address.ComponentID = uint64(index+1), uint64(index+1)
		address.Traits = decode.GetTraits(address.Protocol)
		r.context.Addresses = append(r.context.Addresses, address)
	}
	r.context.GetFootprint = func(label, _ uint64) *protocol.Operation { return new(r.footprints[label]) }
	return r
}

// addRequest takes the requests of one process in the order in which it sent them.
func (r *recording) addRequest(added *request) *request {
	r.requestCounts[added.process]++
	r.effectCounts[added.process]++
	number, address := r.requestCounts[added.process], r.context.Addresses[added.address]
	r.context.ProcessCount, r.requests[[2]uint32{uint32(added.process), number}] = max(r.context.ProcessCount, added.process+1), added
	added.first = infer.Operation{
		Node:  infer.Node{Process: uint32(added.process), Access: number, Request: number, Effect: r.effectCounts[added.process]},
		Start: added.start, End: added.end, Address: uint32(added.address), Thread: uint16(added.thread), Connection: uint32(1 + added.thread + added.address<<8),
	}
	if added.isOpaque {
		r.operations = append(r.operations, added.first.ConvertToWide(false))
	}
	for index := range added.operations {
		source, operation := &added.operations[index], added.first
		r.effectCounts[added.process]++
		operation.Effect = r.effectCounts[added.process]
		operation.SetContent(xxhash.Sum64(source.Namespace), &protocol.Request{Outcome: protocol.OutcomeAcknowledged, IsBlocking: source.Kind == protocol.KindLock}, source)
		if source.IsSnapshotRead {
			operation.MoveToSnapshot(&added.snapshot.first)
		} else if source.Rejection == protocol.RejectionSerialization {
			operation.SetWriteConflict(added.snapshot.start)
		}
		address.HasWrites = address.HasWrites || source.Kind.IsMutation()
		r.footprints[operation.GetLabel(address.ChannelID)], r.operations = *source, append(r.operations, operation)
	}
	return added
}

// add is addRequest for a named request to the first address.
func (r *recording) add(name string, process int, start, end int64, operations ...protocol.Operation) *request {
	return r.addRequest(&request{name: name, process: process, start: start, end: end, operations: operations})
}

func forEachGroup(operations []infer.Operation, getGroup func(*infer.Operation) uint64, visit func([]infer.Operation)) {
	groups := map[uint64][]infer.Operation{}
	for _, operation := range operations {
		groups[getGroup(&operation)] = append(groups[getGroup(&operation)], operation)
	}
	for _, group := range groups {
		visit(group)
	}
}

// inferEdges surveys the addresses, and then orders each component. It leaves out RuleUnseenConflict,
// which would hide an ordering that the other rules miss. Package causal tests that rule.
func (r *recording) inferEdges() (edges []infer.Edge) {
	orderer := infer.NewOrderer(&r.context, func(batch []infer.Edge) []infer.Edge {
		edges = append(edges, slices.DeleteFunc(batch, func(edge infer.Edge) bool { return edge.Rule == infer.RuleUnseenConflict })...)
		return batch
	})
	survey, getKey := infer.NewSurvey(&r.context), func(operation *infer.Operation) uint64 { return operation.Key }
	if len(survey.ListUndecided()) > 0 {
		forEachGroup(r.operations, getKey, func(group []infer.Operation) { orderer.CompareAddresses(group, survey) })
		survey.MergeAddresses()
		forEachGroup(r.operations, getKey, func(group []infer.Operation) { orderer.ContestValues(group, survey) })
	}
	forEachGroup(slices.Clone(r.operations), func(operation *infer.Operation) uint64 {
		return operation.Key + r.context.Addresses[operation.Address].ComponentID
	}, func(group []infer.Operation) { orderer.ReviewKey(group, survey) })
	survey.Apply(func(uint64) bool { return true })
	forEachGroup(r.operations, func(operation *infer.Operation) uint64 { return r.context.Addresses[operation.Address].ComponentID },
		func(group []infer.Operation) { r.orderParts(orderer, group) })
	orderer.Flush()
	return edges
}

// orderParts divides a component, and orders each part.
func (r *recording) orderParts(orderer *infer.Orderer, operations []infer.Operation) {
	var sample infer.ComponentSample
	partSize := cmp.Or(r.partSize, len(operations))
	for index := range operations {
		sample.AddOperation(&operations[index], partSize)
	}
	division := r.context.DivideComponent(r.context.Addresses[operations[0].Address].ComponentID, &sample, partSize)
	groups := make([][]infer.Operation, len(division.Parts))
	for index := range operations {
		division.AssignOperation(&operations[index], func(part int, operation infer.Operation) { groups[part] = append(groups[part], operation) })
	}
	if len(groups) > 1 {
		review := infer.NewPartReview()
		for _, group := range groups {
			orderer.ReviewPart(slices.Clone(group), review)
		}
		r.context.ApplyReview(review)
	}
	if orderer.Part = (infer.Part{}); division.HasWindows() {
		forEachGroup(operations, func(operation *infer.Operation) uint64 { return operation.Key }, func(group []infer.Operation) { orderer.OrderAcrossWindows(group, &division) })
	}
	for part, group := range groups {
		orderer.Part = division.Parts[part]
		orderer.OrderComponent(group, infer.NewHints())
	}
	r.partCount = len(groups)
}

func (r *recording) getRequest(node infer.Node) *request {
	return r.requests[[2]uint32{node.Process, node.Request}]
}

// requireEdges compares the edges, as "FROM -> TO RULE CONFIDENCE".
func (r *recording) requireEdges(t *testing.T, expected ...string) {
	t.Helper()
	var actual []string
	for _, edge := range r.inferEdges() {
		actual = append(actual, fmt.Sprintf("%s -> %s %s %s", r.getRequest(edge.From).name, r.getRequest(edge.To).name, edge.Rule, edge.Confidence))
	}
	slices.Sort(actual)
	if actual = slices.Compact(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Errorf("edges:\n  %s\nexpected:\n  %s", strings.Join(actual, "\n  "), strings.Join(expected, "\n  "))
	}
}

const absent, unknown = "<absent>", "<unknown>"

// newOperation takes a target of the form [NAMESPACE:]KEY[.FIELD]. A key of the form COLUMN=VALUE is a row.
func newOperation(kind protocol.Kind, target, value string) protocol.Operation {
	operation := protocol.Operation{Kind: kind}
	if namespace, rest, hasNamespace := strings.Cut(target, ":"); hasNamespace {
		operation.Namespace, target = []byte(namespace), rest
	}
	key, field, _ := strings.Cut(target, ".")
	operation.Key, operation.Field = []byte(key), []byte(field)
	if column, selected, isRow := strings.Cut(key, "="); isRow {
		operation.KeyColumns, operation.Constraints = column, []protocol.Constraint{{Column: column, Values: [][]byte{[]byte(selected)}}}
	}
	if value == absent {
		operation.Value = protocol.NewExistence(false)
	} else if value != unknown {
		operation.Value = protocol.NewValue([]byte(value))
	}
	return operation
}

func newRead(target, value string) protocol.Operation {
	return newOperation(protocol.KindRead, target, value)
}

func newWrite(target, value string) protocol.Operation {
	return newOperation(protocol.KindWrite, target, value)
}

func newRange(kind protocol.Kind, key, keyEnd string) protocol.Operation {
	return protocol.Operation{Kind: kind, Extent: protocol.ExtentRange, Key: []byte(key), KeyEnd: []byte(keyEnd)}
}

func modifyOperation(operation protocol.Operation, modify func(*protocol.Operation)) protocol.Operation {
	modify(&operation)
	return operation
}
