// Package gnmi decodes the gRPC Network Management Interface. The namespace is a request's target, and a key the path of a leaf.
// The traffic has no schema, so whatever is not a scalar counts as a subtree with unknown content.
package gnmi

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/grpc"
)

// Service interprets the calls for which IsMethod holds.
var Service grpc.Service = service{}

const methodPrefix = "/gnmi.gNMI/"

// The fields of the requests and responses in gnmi.proto.
const (
	requestPrefix, responseNotifications                    = 1, 1
	getPaths, getType                                       = 2, 3
	setDeletes, setReplaces, setUpdates, setUnionReplaces   = 2, 3, 4, 6
	setExtensions, extensionCommit                          = 5, 4
	subscribeList, subscribeSubscriptions, subscriptionPath = 1, 2, 1
)

// typeState is the first GetRequest.DataType that selects operational data.
const typeState = 2

// IsMethod reports whether the path of a gRPC call names one of gNMI's methods.
func IsMethod(methodPath string) bool { return strings.HasPrefix(methodPath, methodPrefix) }

// CompareResponses reports whether two responses to a method have the same data, whatever their timestamps and order.
func CompareResponses(methodPath string, recorded, actual grpc.Message) bool {
	listTexts := func(response grpc.Message) (texts []string) {
		for _, returned := range listReturned(methodPath, response) {
			texts = append(texts, returned.String())
		}
		slices.Sort(texts)
		return texts
	}
	return slices.Equal(listTexts(recorded), listTexts(actual))
}

func listReturned(methodPath string, response grpc.Message) []node {
	if methodPath != methodPrefix+"Get" && methodPath != methodPrefix+"Subscribe" {
		return nil
	}
	return listNodes(response.ListMessages(responseNotifications))
}

type service struct{}

func (service) IsAnswer(grpc.Exchange) bool { return true }

func (service) InterpretCall(exchange grpc.Exchange, request *protocol.Request) {
	method, sent := strings.TrimPrefix(exchange.Method, methodPrefix), grpc.Message(exchange.Request)
	var requested []node
	returned := listReturned(exchange.Method, exchange.Response)
	switch method {
	case "Capabilities":
		request.Action = protocol.ActionStatus
	case "Get":
		requested = interpretGet(sent, returned, request)
	case "Set":
		requested = interpretSet(sent, request)
	case "Subscribe":
		requested = interpretSubscription(sent.GetBytes(subscribeList), returned, request)
	default:
		request.IsOpaque = true
	}
	request.PossibleOperations = listAliasedOperations(requested, request.Operations)
	request.Summarize = func(request *protocol.Request) protocol.Summary {
		received := cmp.Or(exchange.Error, request.ErrorClass.String(), formatNodes(returned), "ok")
		return protocol.NewSummary(request, strings.TrimSpace(method+" "+formatNodes(requested)), received)
	}
}

func formatNodes(nodes []node) string {
	var texts []string
	for _, next := range nodes[:min(len(nodes), protocol.MaxSummaryPartSize)] {
		texts = append(texts, next.String())
	}
	return strings.Join(texts, ", ")
}

// listAliasedOperations orders a request in a vendor's schema, whose paths may be other names of OpenConfig's.
func listAliasedOperations(requested []node, operations []protocol.Operation) []protocol.Operation {
	index := slices.IndexFunc(requested, func(next node) bool { return next.path.origin != "" && next.path.origin != "openconfig" })
	if index < 0 {
		return nil
	}
	kind := protocol.KindRead
	if protocol.DeriveAction(operations).HasAny(protocol.ActionsThatWrite) {
		kind = protocol.KindWrite
	}
	return []protocol.Operation{requested[index].path.getRoot().newSubtree(kind)}
}

func interpretGet(sent grpc.Message, returned []node, request *protocol.Request) (requested []node) {
	prefix := path{}.appendPath(sent.GetBytes(requestPrefix))
	for _, encoded := range sent.ListMessages(getPaths) {
		requested = append(requested, node{path: prefix.appendPath(encoded)})
	}
	if requested == nil {
		requested = []node{{path: prefix}}
	}
	request.Action = protocol.ActionQuery
	if dataType, _ := sent.FindInteger(getType); dataType >= typeState {
		request.Operations = []protocol.Operation{prefix.getRoot().newSubtree(protocol.KindRead)}
		return requested
	}
	request.Operations = listReads(prefix, requested, returned)
	if request.ErrorClass == protocol.ErrorNotFound && len(requested) == 1 && requested[0].path.isExact() {
		request.Operations = append(request.Operations, requested[0].path.newLeaf(protocol.KindRead, protocol.NewExistence(false)))
	}
	return requested
}

// listReads returns the footprint of each requested path, and then the configuration that was returned.
func listReads(prefix path, requested, returned []node) (reads []protocol.Operation) {
	const maxComparisonCount = 1 << 20
	var leaves []protocol.Operation
	isReturned := map[string]bool{}
	for _, next := range returned {
		if next.isLeaf() && !next.path.isOperational() {
			next.path.target, isReturned[next.path.String()] = prefix.target, true
			leaves = append(leaves, next.path.newLeaf(protocol.KindRead, next.value))
		}
	}
	// Operational data can depend on any setting.
	isOperational := slices.ContainsFunc(slices.Concat(requested, returned), func(next node) bool { return next.path.isOperational() })
	if isOperational || len(requested)*len(returned) > maxComparisonCount {
		requested = []node{{path: prefix.getRoot()}}
	}
	for _, selected := range requested {
		for _, next := range returned {
			selected.path = selected.path.cutAtOmittedKey(next.path)
		}
		if len(returned) == 0 {
			selected.path = selected.path.cutAtPossibleList()
		}
		if !isReturned[selected.path.String()] {
			reads = append(reads, selected.path.newSubtree(protocol.KindRead))
		}
	}
	return append(reads, leaves...)
}

// interpretSet takes one transaction: its deletions, then its replacements, and then its updates.
func interpretSet(sent grpc.Message, request *protocol.Request) (requested []node) {
	prefix := path{}.appendPath(sent.GetBytes(requestPrefix))
	var changes []protocol.Operation
	for _, encoded := range sent.ListMessages(setDeletes) {
		deleted := prefix.appendPath(encoded)
		// A deleted leaf may have a default, so its value is unknown.
		changes, requested = append(changes, deleted.newSubtree(protocol.KindDelete)), append(requested, node{deleted, protocol.NewExistence(false)})
	}
	for _, field := range []protowire.Number{setReplaces, setUnionReplaces, setUpdates} {
		for _, update := range sent.ListMessages(field) {
			nodes, target := appendUpdate(nil, prefix, update), prefix.appendPath(update.GetBytes(updatePath))
			if field != setUpdates && len(nodes[0].path.elements) > len(target.elements) {
				changes = append(changes, target.newSubtree(protocol.KindWrite))
			}
			changes, requested = appendWrites(changes, nodes), append(requested, nodes...)
		}
	}
	request.Action, request.Operations = protocol.DeriveAction(changes), changes
	if request.Outcome == protocol.OutcomeFailed {
		for index, change := range changes {
			changes[index] = protocol.Operation{Kind: protocol.KindRead, Namespace: change.Namespace, Key: change.Key, Extent: change.Extent,
				Rejection: protocol.RejectionConstraint}
		}
		return requested
	}
	// The device undoes a commit that is not confirmed in time.
	isCommit := func(extension grpc.Message) bool { return extension.GetBytes(extensionCommit) != nil }
	request.HasUnknownEffects = slices.ContainsFunc(sent.ListMessages(setExtensions), isCommit)
	request.IsOpaque = request.HasUnknownEffects && len(changes) == 0
	return requested
}

func appendWrites(changes []protocol.Operation, nodes []node) []protocol.Operation {
	for _, next := range nodes {
		if next.isLeaf() {
			changes = append(changes, next.path.newLeaf(protocol.KindWrite, next.value))
		} else {
			changes = append(changes, next.path.newSubtree(protocol.KindWrite))
		}
	}
	return changes
}

// interpretSubscription takes an empty list for a poll or a notification. The device may have sampled any of the data earlier.
func interpretSubscription(list grpc.Message, returned []node, request *protocol.Request) (requested []node) {
	prefix := path{}.appendPath(list.GetBytes(requestPrefix))
	for _, subscription := range list.ListMessages(subscribeSubscriptions) {
		requested = append(requested, node{path: prefix.appendPath(subscription.GetBytes(subscriptionPath))})
	}
	request.Action = protocol.ActionSubscribe
	if requested == nil && len(returned) > 0 {
		request.Operations = listReads(returned[0].path, slices.DeleteFunc(slices.Clone(returned), node.isLeaf), returned)
	} else {
		request.Operations = listReads(prefix, requested, returned)
	}
	for index := range request.Operations {
		request.Operations[index].MayBeStale = true
	}
	return requested
}
