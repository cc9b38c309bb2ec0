package detect

import (
	"bytes"
	"slices"
	"strings"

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
	getPreconditionPattern  = graph.CompileLazily(`(?i)\r\nif-(match|none-match|unmodified-since):`)
	getRepetitionPattern    = graph.CompileLazily(`(?i)already|exists|duplicate|taken`)
	getConditionPattern     = graph.CompileLazily(`(?is)\bwhere\b.*`)
	getSchemaRemovalPattern = graph.CompileLazily(`\b(drop|rename)(\b|_)`)
	// getViolatedKeyPattern matches the values in the detail of a PostgreSQL error.
	getViolatedKeyPattern = graph.CompileLazily(`\)=\(([^\x00]*?)\) `)
)

// rateConflict rates write as the reason for the refusal of rejected. check is the read that preceded write, or nil.
func (d *Detector) rateConflict(rejected, write *graph.Operation, check *graph.Request) conflictLink {
	switch {
	case lacksDefinition(rejected):
		return d.rateDefinition(rejected, write)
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
	case rejected.HasError(protocol.ErrorDuplicate) && write.IsUpdate():
		return rateUpdatedValues(rejected, write, check)
	case rejected.HasError(protocol.ErrorDuplicate) && insertsOtherKeys(rejected, write):
		return linkExcluded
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

// rateUpdatedValues is rateConflict for a duplicate key and an update, which can have made it only by a value that it set.
// The error omits the columns in the predicate of a partial index, so a column in the condition of check, which may be nil, also counts.
func rateUpdatedValues(rejected, update *graph.Operation, check *graph.Request) conflictLink {
	link, message := linkExcluded, strings.ToLower(string(rejected.Received))
	namesColumns := getViolatedKeyPattern().Match(rejected.Received)
	var condition string
	if check != nil {
		condition = strings.ToLower(string(getConditionPattern().Find(check.Sent)))
	}
	for _, own := range update.ListKeyCandidates(update.Key) {
		isNamed := graph.ContainsWord(message, strings.ToLower(string(own.Field)))
		switch {
		case !own.IsWrite():
		case namesColumns && !isNamed:
			if len(own.Field) > 0 && graph.ContainsWord(condition, strings.ToLower(string(own.Field))) {
				link = max(link, linkPossible)
			}
		case own.Value.State != protocol.StateKnown:
			link = max(link, linkPossible)
		case !graph.ContainsWord(message, strings.ToLower(string(own.Value.Bytes))):
		case isNamed:
			return linkEstablished
		default:
			link = linkProbable
		}
	}
	return link
}

// lacksDefinition reports whether an SQL server refused a statement because a table, a column or another object of the schema was missing.
func lacksDefinition(rejected *graph.Operation) bool {
	return rejected.IsSQL() && rejected.HasError(protocol.ErrorNotFound)
}

// rateDefinition is rateConflict if lacksDefinition. No change of rows explains that error, which first quotes the missing name.
func (d *Detector) rateDefinition(rejected, write *graph.Operation) conflictLink {
	link, names := linkExcluded, graph.ListQuotations(strings.ToLower(string(rejected.Received)))
	table := strings.ToLower(graph.GetTableName(rejected))
	for _, statement := range d.listStatements(write) {
		text := strings.ToLower(string(statement.Sent))
		hasName := len(names) > 0 && graph.ContainsWord(text, names[0][strings.LastIndexByte(names[0], '.')+1:])
		switch {
		case statement.IsFailed():
		case !statement.Action.HasAny(protocol.ActionDefine):
			// The recording does not show which statements of a block or a procedure ran.
			hasTable := table == "" || graph.ContainsWord(text, table)
			if hasName && hasTable && statement.Action.HasAny(protocol.ActionScript) && getSchemaRemovalPattern().MatchString(text) {
				link = max(link, linkPossible)
			}
		case len(names) == 0:
			link = linkProbable
		case hasName:
			return linkEstablished
		default:
			link = max(link, linkPossible)
		}
	}
	return link
}

// findBestConflict returns, of the writes that isCandidate accepts, the last with the best link to the refusal of rejected, or nil.
// It rates only MaxSpanLength operations of each request. check is as for rateConflict.
func (d *Detector) findBestConflict(rejected *graph.Operation, writes []*graph.Operation, check *graph.Request,
	isCandidate func(*graph.Operation) bool) (best *graph.Operation) {
	bestLink, ratedCounts := linkExcluded, map[*graph.Request]int{}
	for _, write := range slices.Backward(writes) {
		if bestLink == linkEstablished || best != nil && len(ratedCounts) > graph.MaxObservationCount {
			break
		} else if ratedCounts[write.Request] == graph.MaxSpanLength || !isCandidate(write) {
			continue
		}
		ratedCounts[write.Request]++
		if link := d.rateConflict(rejected, write, check); link > bestLink {
			best, bestLink = write, link
		}
	}
	return best
}

// findWriteOfUnknownRows returns the SQL write without a footprint that best explains a missing definition or a duplicate key, or nil.
// ListOverlapping omits such a write, as of ALTER TABLE or an INSERT without column names, once a known row of its table was written.
func (d *Detector) findWriteOfUnknownRows(rejected *graph.Operation) *graph.Operation {
	if !rejected.IsSQL() || !rejected.HasError(protocol.ErrorNotFound, protocol.ErrorDuplicate) {
		return nil
	}
	var writes []*graph.Operation
	for _, earlier := range d.Requests[max(rejected.Position-graph.MaxSearchDistance, 0):rejected.Position] {
		if earlier.ChannelID == rejected.ChannelID && earlier.HasMutation() && !d.IsSameActor(earlier, rejected.Request) {
			writes = append(writes, earlier.Operations[:min(len(earlier.Operations), graph.MaxSpanLength)]...)
		}
	}
	return d.findBestConflict(rejected, writes, nil, func(write *graph.Operation) bool {
		return write.HasUnknownFootprint() && graph.MayOverlap(write, rejected)
	})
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
