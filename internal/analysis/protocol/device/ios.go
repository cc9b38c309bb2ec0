package device

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// iosDialect is the command line of IOS, IOS XR, NX-OS and EOS. The prompt shows the kind of the
// current section, and the line that changed the prompt shows which one it is.
type iosDialect struct {
	// sections is empty outside configuration mode, and otherwise starts with the top level.
	sections []section
	// hasCandidate is true for IOS XR. sessionName is that of the last configuration session of EOS or NX-OS.
	hasCandidate bool
	sessionName  string
	isStaging    bool
	holdsLock    bool
	candidate    Candidate
}

// maxSectionDepth bounds sections.
const maxSectionDepth = 16

func (d *iosDialect) findMode(mode string) int {
	return slices.IndexFunc(d.sections, func(level section) bool { return level.mode == mode })
}

func (d *iosDialect) isInConfigurationMode() bool { return len(d.sections) > 0 }

func (d *iosDialect) applyMode(mode string) {
	switch index := d.findMode(mode); {
	case mode == "":
		d.sections = nil
	case len(d.sections) > 0 && d.sections[len(d.sections)-1].mode == mode:
	case index >= 0:
		d.sections = d.sections[:index+1]
	case len(d.sections) == 0 && mode == globalMode:
		d.sections = []section{{mode: mode}}
	case len(d.sections) == 0:
		d.sections = []section{{mode: globalMode}, {mode: mode, isWide: true}}
	default:
		d.sections = append(d.sections[:1], section{mode: mode, isWide: true})
	}
}

func (d *iosDialect) executeWords(typed *command, words []string) (executed result) {
	switch verb := strings.ToLower(words[0]); {
	case len(d.sections) == 0:
		return d.executeOperational(typed, words)
	case verb == "do" && len(words) > 1:
		executed = d.executeOperational(typed, words[1:])
	case verb == "sho" || verb == "show" || verb == "sh" && len(words) > 1 || verb == "write" || verb == "terminal":
		executed = d.executeOperational(typed, words)
	case typed.rejection == protocol.RejectionNone && (verb == "end" || verb == "abort"):
		if d.sections = nil; verb == "abort" || d.hasCandidate {
			d.candidate.Clear()
		}
	case verb == "ex" || verb == "exi" || verb == "exit" || strings.HasPrefix(verb, "exit-"):
		d.sections = d.sections[:len(d.sections)-1]
	case len(verb) > len("com") && isAbbreviation(verb, "commit"):
		executed = d.commitCandidate(typed)
	case slices.Contains(wideVerbs, verb):
		executed.isUnknown = true
		if isDiscard := len(words) == 1 && (verb == "discard" || verb == "clear"); isDiscard && typed.rejection == protocol.RejectionNone {
			d.candidate.Clear()
		} else if d.isStaging && !isDiscard {
			d.candidate.Stage([]protocol.Operation{newPrefixOperation(protocol.KindWrite, "")})
		}
	default:
		if executed.operations = d.executeSetting(typed, words); hasSideEffects(executed.operations, words) {
			executed.operations = append(executed.operations, newSideEffect())
		}
		if d.isStaging && typed.rejection == protocol.RejectionNone {
			executed.operations = d.candidate.Stage(executed.operations)
		}
	}
	if hasLeft := len(d.sections) == 0 || typed.next.kind == promptCommand && typed.next.mode == ""; hasLeft {
		executed.operations = append(executed.operations, d.releaseLock()...)
	}
	return executed
}

func (d *iosDialect) releaseLock() (releases []protocol.Operation) {
	if d.holdsLock {
		releases, d.holdsLock = append(releases, NewLockOperation(protocol.KindUnlock, RunningNamespace)), false
	}
	return releases
}

// wideVerbs are commands that some devices accept in any section, and whose words do not say what they change.
var wideVerbs = strings.Fields("discard clear rollback load replace copy configure reload reboot erase delete install source bash run tclsh")

// hasSideEffects reports whether a line removes a section or is unknown at the top level. Other sections may depend on it.
func hasSideEffects(operations []protocol.Operation, words []string) bool {
	isNegated := len(words) > 1 && (strings.EqualFold(words[0], "no") || strings.EqualFold(words[0], "default"))
	if isNegated {
		words = words[1:]
	}
	if known, _ := matchStatement(getGlobalStatements(), words); known != nil {
		return isNegated && known.kind == statementSection
	}
	return slices.ContainsFunc(operations, func(operation protocol.Operation) bool {
		return operation.IsWide() && string(operation.Key) == getKeywords(words)
	})
}

func (d *iosDialect) commitCandidate(typed *command) result {
	committed := result{operations: d.candidate.ListCommitted(), isUnknown: !d.candidate.HasChanges() && !d.hasCandidate}
	if len(committed.operations) == 0 && !committed.isUnknown { // the candidate may hold changes that the traffic does not show
		committed.operations = append(committed.operations, newSideEffect())
	}
	if typed.rejection == protocol.RejectionNone {
		d.candidate.Clear()
	}
	// These replace the whole configuration, or may be undone later.
	committed.isUnknown = committed.isUnknown || strings.Contains(typed.line, " rep") || strings.Contains(typed.line, " confirmed") || strings.Contains(typed.line, " timer")
	return committed
}

// executeSetting finds the section that executes a line. A device passes a line that the current section does not know to the enclosing ones.
func (d *iosDialect) executeSetting(typed *command, words []string) []protocol.Operation {
	depth, mode := len(d.sections)-1, typed.next.mode
	current := d.sections[depth]
	global, globalWords := matchStatement(getGlobalStatements(), words)
	local, localWords := matchStatement(getSectionStatements(), words)
	isPredicted := mode == "" || typed.rejection != protocol.RejectionNone
	isNested := depth > 0 && (local != nil && local.kind == statementSection || strings.HasPrefix(mode, current.mode+"-") && !strings.HasPrefix(current.path, globalWords[0]+" "))
	level := d.findMode(mode)
	switch {
	case isNested:
		if local != nil && local.kind == statementSection && current.isMerged { // another address family
			depth--
		}
		return d.enterSection(typed, depth, localWords)
	case level > 1 && local == nil && words[0] == d.sections[level].keyword: // a sibling, such as the next class of a policy
		return d.enterSection(typed, level-1, localWords)
	case global != nil && global.kind == statementSection && (isPredicted || mode != d.sections[0].mode) &&
		(depth == 0 || mode != current.mode || strings.HasPrefix(current.path, globalWords[0]+" ")):
		return d.enterSection(typed, 0, globalWords)
	case isPredicted && depth > 0 && local == nil:
		// Without a prompt, the line may belong to the section or to the top level.
		operations := []protocol.Operation{d.sections[0].parseSetting(words)}
		if global == nil {
			operations = append([]protocol.Operation{current.parseSetting(words)}, operations...)
		}
		if setting := current.parseSetting(words); !setting.IsWide() {
			operations = []protocol.Operation{setting}
		}
		return operations
	case isPredicted || mode == current.mode:
	case d.findMode(mode) >= 0:
		current = d.sections[d.findMode(mode)]
	default: // an unknown line has entered a section, of the top level or of the current one
		opened := section{mode: mode, path: getKeywords(words), isWide: true}
		if depth > 0 {
			opened.path = ""
		}
		d.sections = append(d.sections[:1], opened)
		return []protocol.Operation{opened.newExistence(protocol.KindWrite)}
	}
	operation := current.parseSetting(words)
	if strings.TrimSpace(typed.output) != "" && typed.rejection == protocol.RejectionNone && !isWarning(typed.output) {
		operation.IsUncertain = true
	}
	return []protocol.Operation{operation}
}

// isWarning reports whether the output of a setting leaves no doubt that it applied.
func isWarning(output string) bool {
	output = strings.ToLower(output)
	return strings.Contains(output, "warning") || strings.Contains(output, "creating") || strings.Contains(output, "-5-") || strings.Contains(output, "updown")
}

func (d *iosDialect) enterSection(typed *command, depth int, words []string) []protocol.Operation {
	opened := d.sections[depth].openSection(words)
	if opened.mode, opened.keyword = typed.next.mode, words[0]; opened.mode == "" {
		opened.mode = d.sections[depth].mode + "-" + words[0]
	}
	if typed.rejection == protocol.RejectionNone && depth < maxSectionDepth {
		d.sections = append(d.sections[:depth+1], opened)
	}
	return []protocol.Operation{opened.newExistence(protocol.KindWrite)}
}

func (d *iosDialect) executeOperational(typed *command, words []string) result {
	if mayBeShellCommand(words) {
		return result{isUnknown: true}
	}
	switch findKeyword(words[0], "show configure write copy terminal enable disable exit end logout quit ping traceroute dir") {
	case "":
		return result{isUnknown: true}
	case "show":
		return executeShow(typed.output, words[1:])
	case "enable", "disable", "exit", "end", "logout", "quit": // on other devices, such a word with operands is a change
		return result{isUnknown: len(words) > 2 || len(words) == 2 && strings.Trim(words[1], "0123456789") != ""}
	case "configure":
		return d.enterConfiguration(typed, words[1:])
	case "write":
		return newSaveResult(len(words) == 1 || isAbbreviation(words[1], "memory"))
	case "copy":
		return newSaveResult(len(words) == 3 && isAbbreviation(words[1], "running-config") && isAbbreviation(words[2], "startup-config"))
	default:
		return result{}
	}
}

func newSaveResult(isSave bool) result {
	if !isSave {
		return result{isUnknown: true}
	}
	return newResult(protocol.Operation{Kind: protocol.KindRead},
		protocol.Operation{Kind: protocol.KindWrite, Namespace: []byte(StartupNamespace), IsUncertain: true, IsIndirect: true})
}

func (d *iosDialect) enterConfiguration(typed *command, operands []string) (entered result) {
	isSession := len(operands) > 0 && isAbbreviation(operands[0], "session")
	switch {
	case isSession && len(operands) > 2:
		if operands[1] != d.sessionName || operands[2] != "commit" {
			return result{isUnknown: true}
		}
		return d.commitCandidate(typed)
	case isSession:
		if name := strings.Join(operands[1:], ""); name != d.sessionName || name == "" {
			d.sessionName, d.candidate = name, Candidate{}
		}
	case len(operands) > 0 && !strings.HasPrefix("terminal", operands[0]) && operands[0] != "exclusive":
		return result{isUnknown: true}
	case slices.Contains(operands, "exclusive") || slices.Contains(operands, "lock"):
		entered, d.holdsLock = newResult(NewLockOperation(protocol.KindLock, RunningNamespace)), typed.rejection == protocol.RejectionNone
	case typed.rejection == protocol.RejectionLocked: // it stands for the changes that were to follow
		entered = newResult(newPrefixOperation(protocol.KindWrite, ""))
	}
	if typed.rejection == protocol.RejectionNone {
		d.sections, d.isStaging = []section{{mode: globalMode}}, isSession || d.hasCandidate
		if typed.next.mode != "" {
			d.sections[0].mode = typed.next.mode
		}
	}
	return entered
}

func executeShow(output string, words []string) result {
	operands, filter := cutFilter(words)
	if len(operands) > 1 && operands[0] == "ip" && isAbbreviation(operands[1], "interface") {
		operands = operands[1:]
	}
	if len(operands) == 0 {
		return newShowResult("")
	}
	switch findKeyword(operands[0], "running-config interfaces vlan startup-config version clock users privilege inventory terminal") {
	case "":
		return newShowResult("")
	case "running-config":
		shown := newShowResult(findShownSection(operands[1:]))
		isFiltered := len(filter) > 0 && (findKeyword(filter[0], "section begin") == "" || slices.Contains(filter, "|"))
		if !slices.Contains(operands, "all") && !strings.Contains(output, "--More--") {
			shown.operations = append(shown.operations, parseRunningConfig(output, isFiltered)...)
		}
		return shown
	case "interfaces":
		for size := min(len(operands), 3); size > 1; size-- {
			if name := parseInterface(operands[1:size]); name != "" {
				return newShowResult("interface " + name + " ")
			}
		}
		return newShowResult("interface ")
	case "vlan":
		return newShowResult("vlan ", "interface ")
	case "startup-config":
		return newResult(protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(StartupNamespace)})
	default:
		return result{}
	}
}

// findShownSection returns the prefix of the keys that "show running-config" shows with operands.
func findShownSection(operands []string) string {
	switch {
	case len(operands) > 1 && isAbbreviation(operands[0], "interfaces"):
		return section{}.openSection(append([]string{"interface"}, operands[1:]...)).getPrefix("")
	case len(operands) == 2 && operands[0] == "vlan":
		return section{}.openSection(operands).getPrefix("")
	default:
		return ""
	}
}
