package device

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol"
)

// globalMode is the mode of the top level of the configuration.
const globalMode = "config"

// command is one line and the output between its echo and the next prompt.
type command struct {
	line, output string
	// next is zero if there is no prompt, and then the mode that follows is predicted.
	next       prompt
	isComplete bool
	// rejection is the error that output reports.
	rejection protocol.Rejection
}

// result is the meaning of a command.
type result struct {
	operations []protocol.Operation
	// isUnknown is true if the command may have had further effects.
	isUnknown  bool
	isFailed   bool
	action     protocol.Action
	errorClass protocol.ErrorClass
}

func newResult(operations ...protocol.Operation) result { return result{operations: operations} }

// dialect holds the state of one session. It changes it only for a command without a rejection.
type dialect interface {
	executeWords(typed *command, words []string) result
	// applyMode takes the mode of every prompt, also after a line that was not understood.
	applyMode(mode string)
	isInConfigurationMode() bool
	// releaseLock returns the release of the session's lock, if it holds one.
	releaseLock() []protocol.Operation
}

// interpreter selects the dialect by the first prompt, and applies what dialects have in common.
type interpreter struct{ dialect dialect }

func (i *interpreter) applyPrompt(shown *prompt) {
	if i.dialect == nil && shown.isJunos() {
		i.dialect = &junosDialect{}
	} else if i.dialect == nil { // the prompt of IOS XR starts with the route processor, as in RP/0/RP0/CPU0:edge#
		i.dialect = &iosDialect{hasCandidate: strings.Contains(shown.name, "/CPU")}
	}
	i.dialect.applyMode(shown.mode)
}

// compileLazily keeps the compilation out of the start of every recorded script.
func compileLazily(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}

var getWordPattern = compileLazily(`"(?:[^"\\]|\\.)*"|\S+`)

func splitWords(line string) []string {
	if !strings.Contains(line, `"`) {
		return strings.Fields(line)
	}
	return getWordPattern().FindAllString(line, -1)
}

func (i *interpreter) executeCommand(typed *command) result {
	if i.dialect == nil {
		i.dialect = &iosDialect{}
	}
	words := splitWords(typed.line)
	if len(words) == 0 || words[0][0] == '!' || words[0][0] == '#' {
		return result{}
	}
	typed.rejection = findRejection(typed.output)
	wasConfiguring := i.dialect.isInConfigurationMode()
	executed := i.dialect.executeWords(typed, words)
	action := classifyCommand(words, &executed, wasConfiguring, i.dialect.isInConfigurationMode())
	wasRead := len(executed.operations) > 0
	switch {
	case !typed.isComplete:
		executed.operations = slices.DeleteFunc(executed.operations, func(operation protocol.Operation) bool { return !operation.Kind.IsMutation() })
	case typed.rejection != protocol.RejectionNone && (!executed.isUnknown || getRefusalPattern().MatchString(typed.output)):
		executed = result{operations: Reject(executed.operations, typed.rejection), isFailed: true}
		executed.errorClass = classifyRejection(typed.output, typed.rejection)
		if !getSyntaxErrorPattern().MatchString(typed.output) && typed.rejection == protocol.RejectionConstraint && len(executed.operations) > 0 {
			// Any setting may be the cause, as in "overlaps with Vlan10".
			executed.operations = append(executed.operations, protocol.Operation{Kind: protocol.KindRead, Rejection: typed.rejection})
		}
	case typed.next.kind == promptConfirmation || typed.rejection != protocol.RejectionNone:
		for index := range executed.operations {
			executed.operations[index].IsUncertain = executed.operations[index].Kind.IsMutation()
		}
	}
	if len(executed.operations) == 0 && !executed.isUnknown &&
		(!typed.isComplete && wasRead || typed.isComplete && hasOutput(typed, words)) {
		executed.operations = append(executed.operations, protocol.NewStateRead())
	}
	executed.action = action
	return executed
}

func hasOutput(typed *command, words []string) bool {
	return slices.Contains(words, "|") || strings.TrimSpace(getNoisePattern().ReplaceAllString(typed.output, "")) != ""
}

var (
	getSyntaxErrorPattern = compileLazily(`(?im)^(?:% ?(?:invalid (?:input|command)|incomplete|ambiguous|unrecognized|unknown command)|syntax error|unknown command|missing argument)|\A\s*\^ *$`)
	// getRefusalPattern matches the whole output of a command that the device did not start. One that runs a file also prints other lines.
	getRefusalPattern = compileLazily(`(?i)\A[\s^]*(?:% ?(?:invalid (?:input|command)|incomplete|ambiguous|unrecognized|unknown command|authorization|permission|access denied)|` +
		`syntax error|unknown command|command authorization failed|error: permission denied).*\s*(?:\[edit.*\]\s*)?\z`)
	// getNoticePattern matches a log message, a warning and the notice that follows the removal of a subinterface. None rejects a command.
	getNoticePattern = compileLazily(`(?im)^%(?:\w+(?:-\w+)?-\d-\w+ ?:| ?warning| not all config may be removed).*`)
	getErrorPattern  = compileLazily(`(?im)^(?:% ?(?:error|invalid|bad|authorization|permission|access denied|failed|cannot|can't|unable|not |.*overlaps with|.*already|.*locked)|` +
		`command (?:rejected|authorization failed)|error:|invalid value|configuration mode .*locked)`)
)

// findRejection reads the start of an output, since the rest of a long one may quote any text.
func findRejection(output string) protocol.Rejection {
	const maxErrorOffset = 512
	start := getNoticePattern().ReplaceAllString(output[:min(len(output), maxErrorOffset)], "")
	if strings.TrimSpace(start) == "" || !getSyntaxErrorPattern().MatchString(start) && !getErrorPattern().MatchString(start) {
		return protocol.RejectionNone
	}
	switch start = strings.ToLower(start); {
	case strings.Contains(start, " locked"):
		return protocol.RejectionLocked
	case strings.Contains(start, "already"):
		return protocol.RejectionDuplicate
	default:
		return protocol.RejectionConstraint
	}
}

// getNoisePattern matches the lines that a summary leaves out.
var getNoisePattern = compileLazily(`(?m)^(?:Building configuration.*|Current configuration.*|## Last .*|\[edit.*\]|\{\w+(?::\d+)?\}.*|!.*|end|[ ^]*)(?:\n|\z)`)

func emitResult(conversation *protocol.Conversation, request *protocol.Request, typed *command, executed result) {
	request.Operations, request.ReplyEnd = executed.operations, protocol.EndPrompt
	request.Action, request.ErrorClass = executed.action, executed.errorClass
	if executed.isFailed {
		request.Outcome = protocol.OutcomeFailed
	} else if typed.isComplete {
		request.Outcome = protocol.OutcomeAcknowledged
	}
	request.Summarize = func(request *protocol.Request) protocol.Summary {
		const maxExaminedSize = 4096
		output := strings.TrimSpace(getNoisePattern().ReplaceAllString(typed.output[:min(len(typed.output), maxExaminedSize)], ""))
		if output == "" && !typed.isComplete {
			output = "(no prompt)"
		} else if output == "" {
			output = "ok"
		}
		return protocol.NewSummary(request, typed.line, output)
	}
	conversation.EmitPartlyDecoded(request, executed.isUnknown)
}

// mayBeShellCommand reports whether the words of an operational command make more sense to a Unix shell, as "sh deploy.sh" and "dir / && reboot" do.
func mayBeShellCommand(words []string) bool {
	const (
		shownTopics = `running-config startup-config configuration interfaces ip ipv6 vlans version clock users inventory route arp mac bgp ospf lldp cdp logging
			access-lists spanning-tree etherchannel ntp snmp system chassis environment processes vrf`
		filters = "include exclude begin section count display match except find no-more last json xml grep egrep compare resolve trim head tail"
	)
	operands, filter := cutFilter(words[1:])
	return words[0] == "sh" && (len(operands) == 0 || findKeyword(operands[0], shownTopics) == "") || len(filter) > 0 && len(filter[0]) > 1 && findKeyword(filter[0], filters) == "" ||
		slices.Contains(words, "&&") || slices.Contains(words, "||") || slices.ContainsFunc(operands, func(word string) bool { return strings.ContainsAny(word, "<>&$`") })
}

// isAbbreviation reports whether a device could read word as keyword.
func isAbbreviation(word, keyword string) bool {
	return len(word) >= min(len(keyword), 2) && len(word) <= len(keyword) && strings.EqualFold(word, keyword[:len(word)])
}

// findKeyword returns the first of the space-separated keywords that word abbreviates, or "".
func findKeyword(word, keywords string) string {
	for keyword := range strings.FieldsSeq(keywords) {
		if isAbbreviation(word, keyword) {
			return keyword
		}
	}
	return ""
}

// cutFilter separates a command from the words after its first "|".
func cutFilter(words []string) (operands, filter []string) {
	if index := slices.Index(words, "|"); index >= 0 {
		return words[:index], words[index+1:]
	}
	return words, nil
}

func joinPath(path string, words ...string) string {
	return strings.TrimPrefix(path+" "+strings.Join(words, " "), " ")
}

func newKeyOperation(kind protocol.Kind, key string, value protocol.Value) protocol.Operation {
	return protocol.Operation{Kind: kind, Key: []byte(key), Value: value}
}

// newPrefixOperation covers the keys that start with prefix. A write is uncertain, and a delete removes them all.
func newPrefixOperation(kind protocol.Kind, prefix string) protocol.Operation {
	operation := protocol.Operation{Kind: kind, Key: []byte(prefix), IsUncertain: kind == protocol.KindWrite}
	if strings.TrimSpace(prefix) == "" {
		operation.Key = nil
	} else {
		operation.Extent = protocol.ExtentPrefix
	}
	if kind == protocol.KindDelete {
		operation.Value = protocol.NewExistence(false)
	}
	return operation
}

// newSideEffect stands for what a command may change under other names than its own. It conflicts with every newShowResult.
func newSideEffect() protocol.Operation {
	return protocol.Operation{Kind: protocol.KindWrite, Namespace: []byte(RunningNamespace), IsUncertain: true, IsIndirect: true}
}

// newShowResult reads the settings below each of paths, and those that NETCONF names differently.
func newShowResult(paths ...string) (shown result) {
	for _, path := range paths {
		shown.operations = append(shown.operations, newPrefixOperation(protocol.KindRead, path))
	}
	shown.operations = append(shown.operations, protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(RunningNamespace)})
	return shown
}
