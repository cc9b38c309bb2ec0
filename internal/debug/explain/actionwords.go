package explain

import (
	"slices"
	"strings"
)

// A word such as "pause" or "reload" shows what a request does only if it is not part of the data that the request carries.

var (
	getStringLiteralPattern = compileLazily(`'[^']*(?:'|$)`)
	// getFreeTextPattern matches the rest of a command line from the keyword of a text that the peer only stores.
	getFreeTextPattern       = compileLazily(`(?i)\b(description|remark|comment|banner)\b.*?(\\n|$)`)
	getFreeTextMemberPattern = compileLazily(`(?i)"(description|remark|comment|banner)":\s*"[^"]*"?`)
	getReadVerbPattern       = compileLazily(`(?i)^\W*(show|display|get|head)\s`)
)

// removeStringLiterals returns an SQL statement with an empty string in the place of each string literal.
func removeStringLiterals(statement string) string {
	return getStringLiteralPattern().ReplaceAllString(statement, "''")
}

// getActionText returns the part of a request that can name an action of its peer. It omits the keys and values
// of a database, free text, and the operands of a command that reads.
func (e *Explainer) getActionText(sent *request) string {
	text := sent.formatSent()
	switch e.getProtocol(sent) {
	case "postgres", "mysql":
		if !getWritePattern().MatchString(text) || getSelectPattern().MatchString(text) {
			return removeStringLiterals(text)
		}
	case "redis", "etcd":
		if !slices.ContainsFunc(sent.operations, func(own *operation) bool { return len(own.Key) > 0 && !own.IsUncertain }) {
			return text
		}
	case "http":
		return getFreeTextMemberPattern().ReplaceAllString(text, " ")
	default:
		if !getReadVerbPattern().MatchString(text) || strings.Contains(text, `\n`) {
			return getFreeTextPattern().ReplaceAllString(text, " ")
		}
	}
	return sent.formatCallName()
}
