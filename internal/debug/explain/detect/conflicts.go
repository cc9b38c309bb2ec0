package detect

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// That another actor wrote before a request was refused does not make that write the reason.

// conflictLink says how well the recording links a refusal to an earlier write.
type conflictLink uint8

const (
	linkExcluded    conflictLink = iota // nothing in the two requests links them
	linkPossible                        // the write may be a bystander's as well as the reason
	linkProbable                        // they have a value in common
	linkEstablished                     // the peer compared or names what was written
)

var (
	getPreconditionPattern = graph.CompileLazily(`(?i)\r\nif-(match|none-match|unmodified-since):`)
	getRepetitionPattern   = graph.CompileLazily(`(?i)already|exists|duplicate|taken`)
	// getViolatedKeyPattern matches the values in the detail of a PostgreSQL error.
	getViolatedKeyPattern = graph.CompileLazily(`\)=\(([^\x00]*?)\) `)
)

// rateConflict rates write as the reason for the refusal of rejected. check is the read that preceded write, or nil.
func (d *Detector) rateConflict(rejected, write *graph.Operation, check *graph.Request) conflictLink {
	switch {
	case rejected.IsSQL() && rejected.HasError(protocol.ErrorForeignKey, protocol.ErrorDuplicate, protocol.ErrorConstraint):
		return d.rateViolation(rejected, write, check)
	case rejected.IsHTTP() && rejected.IsInsert() && (rejected.IsWide() || write.Target != rejected.Target):
		return d.rateCommonValues(rejected, write, check)
	case !rejected.IsHTTP() || !rejected.HasError(protocol.ErrorConflict) || getPreconditionPattern().Match(rejected.Sent),
		write.IsDecodedLock(), write.Kind == protocol.KindDelete:
		return linkEstablished
	}
	// Without a precondition, HTTP 409 may have any reason, unless the request sends a version or a state.
	line, _, _ := bytes.Cut(rejected.Sent, []byte("\r\n"))
	if hasWrittenValue(rejected.Request, write, d.listRareTokens(write.Request)) || rejected.IsInsert() || repeatsCreation(rejected, write, check) ||
		countTokens(write.Request, graph.ListTokens(graph.GetBody(rejected.Sent))) > 0 {
		return linkProbable
	} else if len(graph.GetBody(rejected.Sent)) > 0 || bytes.Contains(line, []byte("?")) || rejected.Sent == nil {
		return linkPossible
	}
	return linkExcluded
}

// repeatsCreation reports whether an HTTP request has the method and URL of write, and either its body or a sign that both create something.
func repeatsCreation(rejected, write *graph.Operation, check *graph.Request) bool {
	line, _, hasLine := bytes.Cut(rejected.Sent, []byte("\r\n"))
	return hasLine && bytes.HasPrefix(write.Sent, line) && (bytes.Equal(graph.GetBody(rejected.Sent), graph.GetBody(write.Sent)) ||
		check != nil && graph.GetMainOperation(check).Value.State == protocol.StateAbsent ||
		getRepetitionPattern().Match(graph.GetBody(rejected.Received)))
}

// rateViolation is rateConflict for a constraint of a table.
func (d *Detector) rateViolation(rejected, write *graph.Operation, check *graph.Request) conflictLink {
	var values []string
	if match := getViolatedKeyPattern().FindSubmatch(rejected.Received); match != nil {
		values = graph.ListTokens(match[1])
	}
	hasKey := len(values) > 0 && countTokens(write.Request, values) == len(values)
	switch {
	case rejected.HasError(protocol.ErrorForeignKey):
		if rejected.Action.HasAny(protocol.ActionDelete) == (write.Kind == protocol.KindDelete) {
			return linkExcluded
		} else if hasKey {
			return linkEstablished
		} else if len(values) == 0 || check != nil && haveCommonRow(check, write.Request) {
			return linkProbable
		}
		return linkPossible
	case hasKey, rejected.HasError(protocol.ErrorDuplicate) && !rejected.IsWide() && rejected.KeyColumns == write.KeyColumns:
		return linkEstablished
	case rejected.HasError(protocol.ErrorDuplicate) && len(values) > 0:
		return min(d.rateCommonValues(rejected, write, check), linkPossible)
	case write.IsInsert():
		return d.rateCommonValues(rejected, write, check)
	case slices.ContainsFunc(write.Operations, func(own *graph.Operation) bool {
		return own.IsWrite() && (len(own.Field) == 0 || graph.ContainsWord(string(rejected.Sent), string(own.Field)))
	}):
		return linkProbable
	default:
		return linkPossible
	}
}

// rateCommonValues is rateConflict for two inserts, if the error does not say which value has to be unique.
func (d *Detector) rateCommonValues(rejected, write *graph.Operation, check *graph.Request) conflictLink {
	values := d.listRareTokens(rejected.Request)
	common := slices.DeleteFunc(slices.Clone(values), func(value string) bool { return countTokens(write.Request, []string{value}) == 0 })
	isNew := func(value string) bool {
		return check == nil || !graph.ContainsWord(string(graph.GetBody(check.Received)), value)
	}
	switch {
	case len(values) == 0:
		return linkProbable
	case len(common) == len(values) || hasWrittenValue(rejected.Request, write, common):
		return linkEstablished
	case slices.ContainsFunc(common, isNew):
		return linkProbable
	case len(common) > 0 || write.Sent == nil || rejected.IsSQL():
		return linkPossible
	default:
		return linkExcluded
	}
}

// limitByLink keeps a finding from claiming more than link shows.
func limitByLink(found *finding.Finding, link conflictLink) {
	switch link {
	case linkProbable:
		found.AddAssumption(finding.Consistent, "The error does not say what the request conflicted with.")
	case linkPossible, linkExcluded:
		found.AddAssumption(finding.Unconfirmed, "Nothing in the error links it to the other request, which may be a bystander's.")
	case linkEstablished:
	}
}

// getConjunction returns the words between a write and the refusal that link joins.
func (link conflictLink) getConjunction() string {
	if link == linkEstablished {
		return "so"
	}
	return "which may be why"
}

// getSQLIdentifierPattern matches the parts of a statement that name tables and columns.
var getSQLIdentifierPattern = graph.CompileLazily(`(?i)\binto\s[^()]*\([^()']*\)\s*(values|select)|[\w"` + "`" + `]+\s*=|\b(into|update|from)\s+\S+`)
