package syntax

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// GetTrialConstraints adds to the constraints of the statement those of a setting or a block, which a literal holds.
func (i *Instance) GetTrialConstraints() protocol.TrialConstraints {
	found := i.trialConstraints
	if !i.RequestAction.HasAny(protocol.ActionStatus | protocol.ActionScript) {
		return found
	}
	for _, literal := range i.Literals {
		text := strings.ToLower(literal.Text)
		if text == "transaction_isolation" || text == "tx_isolation" {
			found |= protocol.ReadsIsolationLevel
		}
		if i.isBlock && strings.Contains(text, "_advisory_") { // the language of a block is not parsed
			found |= protocol.ObservesLocks
		}
		if i.isBlock && (strings.Contains(text, "nextval") || strings.Contains(text, "setval")) {
			found |= protocol.SurvivesRollback
		}
	}
	return found
}

// findTrialConstraints compares whole identifiers, so that a table "blocks" or a literal 'nextval' has none.
func findTrialConstraints(t tokens) (found protocol.TrialConstraints) {
	if t.getAt(0).isWord("fetch") {
		found = protocol.ObservesLocks
	}
	for index, current := range t {
		found |= findTrialConstraints(current.children)
		switch current.text[strings.LastIndexAny(current.text, "@.")+1:] {
		case "pg_locks", "pg_blocking_pids", "pg_stat_activity", "is_free_lock", "is_used_lock", "data_locks", "data_lock_waits",
			"metadata_locks", "metadata_lock_info", "innodb_locks", "innodb_lock_waits", "innodb_trx":
			found |= protocol.ObservesLocks
		case "row_count":
			if t.getAt(index+1).kind == tokenGroup {
				found |= protocol.ReadsRowCount
			}
		case "transaction_isolation", "tx_isolation", "isolation":
			if current.text != "isolation" || t[0].isWord("show") {
				found |= protocol.ReadsIsolationLevel
			}
		case "savepoint":
			found |= protocol.UsesSavepoint
		case "concurrently", "nextval", "setval":
			found |= protocol.SurvivesRollback
		}
	}
	return found
}

// startsWithLiteral reports whether the first item of the select list t is a literal, with an optional sign and alias.
func startsWithLiteral(t tokens) bool {
	if t.getAt(0).isWord("-", "+") {
		t = t[1:]
	}
	isEnd := func(index int) bool {
		return t.getAt(index).kind == tokenNone || t.getAt(index).isWord(",", "as", "from")
	}
	value := t.getAt(0)
	return (value.kind == tokenString || value.kind == tokenNumber || value.isWord("null")) && (isEnd(1) || isEnd(2))
}

// findVariableConstraints takes a whole statement. A variable has no previous value if a subquery sets it to a literal,
// as in `(SELECT @row := 0)`, or within the outer select list after an item that assigns it.
func findVariableConstraints(statement tokens) (found protocol.TrialConstraints) {
	var assigned, read, initialized, assignedByItems []string
	var visitTokens func(t tokens, isNested bool)
	visitTokens = func(t tokens, isNested bool) {
		isTarget := false // of INTO
		isOuterList, itemIndex := !isNested && t.getAt(0).isWord("select"), 1
		for index, current := range t {
			if isOuterList && current.isWord("from", "into", "where", "union") {
				isOuterList, assignedByItems = false, nil
			} else if isOuterList && current.isWord(",") {
				if t.getAt(itemIndex + 1).isWord(":=") {
					assignedByItems = append(assignedByItems, t[itemIndex].text)
				}
				itemIndex = index + 1
			}
			visitTokens(current.children, true)
			isTarget = current.isWord("into") || isTarget && (current.kind == tokenVariable || current.isWord(","))
			switch next := t.getAt(index + 1); {
			case current.kind != tokenVariable || strings.HasPrefix(current.text, "@@"):
			case isTarget, next.isWord(":="), next.isWord("=") && t[0].isWord("set") && t[index-1].isWord("set", ","):
				assigned = append(assigned, current.text)
				if next.isWord(":=") && isNested && t[0].isWord("select") && startsWithLiteral(t[index+2:]) {
					initialized = append(initialized, current.text)
				}
			case !slices.Contains(assignedByItems, current.text):
				read = append(read, current.text)
			}
		}
	}
	visitTokens(statement, false)
	if read = slices.DeleteFunc(read, func(name string) bool { return slices.Contains(initialized, name) }); len(read) > 0 {
		found = protocol.ReadsVariable
	}
	for _, name := range assigned {
		if found |= protocol.AssignsVariable; slices.Contains(read, name) {
			found |= protocol.UpdatesVariable
		}
	}
	return found
}
