package graph

import (
	"net/url"
	"slices"
)

// Inference orders the uses of one name, since an extra edge is safe. A stated conflict is not, so this file finds
// the names that may stand for two objects.

// MayReachOtherServer reports whether two requests went to one loopback address in different network namespaces.
// That is one server only if its port is forwarded, or if it was restarted in another namespace.
func (r *Request) MayReachOtherServer(other *Request) bool {
	return r.ChannelID == other.ChannelID && r.loopbackScope == other.loopbackScope &&
		r.loopbackNamespace != other.loopbackNamespace && r.loopbackNamespace != 0 && other.loopbackNamespace != 0
}

// MayUseOtherTable reports whether two requests name a common table, but none in a common schema.
// That is one table only if a search path leads on to the same schema.
func (r *Request) MayUseOtherTable(other *Request) (hasCommonName bool) {
	if r.ChannelID != other.ChannelID || !r.IsSQL() {
		return false
	}
	isUsed := map[[2]string]bool{} // by name and schema, and by name alone
	for _, own := range r.listTableUses() {
		if own.Schema != "" && !own.IsIndirect {
			isUsed[[2]string{string(own.Namespace), own.Schema}], isUsed[[2]string{string(own.Namespace)}] = true, true
		}
	}
	for _, own := range other.listTableUses() {
		if own.Schema == "" || own.IsIndirect {
			continue
		} else if isUsed[[2]string{string(own.Namespace), own.Schema}] {
			return false
		}
		hasCommonName = hasCommonName || isUsed[[2]string{string(own.Namespace)}]
	}
	return hasCommonName
}

// MayUseOtherResource reports whether two HTTP requests give different values to a parameter that may select an object.
// One that only writes have, such as the number of a ticket, does not.
func (r *Request) MayUseOtherResource(other *Request) bool {
	getSelector := func(request *Request) url.Values {
		if len(request.Operations) == 0 || request.Operations[0].Schema == "" {
			return nil
		}
		parameters, _ := url.ParseQuery(request.Operations[0].Schema) // the decoder has encoded it
		return parameters
	}
	if r.ChannelID != other.ChannelID || !r.IsHTTP() || r.HasMutation() && other.HasMutation() {
		return false
	}
	otherSelector := getSelector(other)
	for name, values := range getSelector(r) {
		if otherSelector.Has(name) && !slices.Equal(values, otherSelector[name]) {
			return true
		}
	}
	return false
}

// listTableUses returns operations of the request that include a direct one for each pair of table and schema.
func (r *Request) listTableUses() []*Operation {
	if r.operationsByKey == nil {
		return r.Operations
	}
	return r.tableUses
}

// selectTableUses returns the first direct operation for each pair of table and schema.
func selectTableUses(operations []*Operation) (uses []*Operation) {
	isListed := map[[2]string]bool{}
	for _, own := range operations {
		if table := [2]string{string(own.Namespace), own.Schema}; own.Schema != "" && !own.IsIndirect && !isListed[table] {
			isListed[table], uses = true, append(uses, own)
		}
	}
	return uses
}
