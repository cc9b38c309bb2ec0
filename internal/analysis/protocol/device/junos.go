package device

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

var (
	// scalarNames are leaves that have one value in Junos and in the common YANG models.
	scalarNames = strings.Fields(`description mtu speed duplex enabled host-name hostname domain-name time-zone location contact vlan-id native-vlan-id
		native-vlan access-vlan interface-mode port-mode link-mode encapsulation instance-type route-distinguisher router-id autonomous-system
		peer-as local-address metric preference l3-interface full-name class uid shutdown admin-status type`)
	// junosLists are followed by the name of one of their entries, and junosFlags have no value.
	junosLists = strings.Fields("interfaces interface unit vlans address members server name-server neighbor group user term next-hop route family")
	junosFlags = strings.Fields("disable passive vlan-tagging flexible-vlan-tagging accept reject discard")
	junosVerbs = "set show delete edit commit rollback run exit quit top up activate deactivate annotate insert status discard"
	// junosRoots are the top-level statements.
	junosRoots = `interfaces system vlans protocols routing-options routing-instances policy-options firewall snmp chassis security groups
		class-of-service forwarding-options services applications access bridge-domains switch-options event-options`

	getEditPathPattern = compileLazily(`(?m)^(?:\{[\w:-]+\})?\[edit ?(.*)\]\s*\z`)
)

// IsScalar reports whether a leaf of this name is known to have one value, and not to be a list or the key of one.
func IsScalar(name string) bool { return slices.Contains(scalarNames, name) }

// junosDialect is the command line of Junos. Changes go to a candidate, which sessions share unless they ask for a private one.
type junosDialect struct {
	isConfiguring, holdsLock bool
	// path is the level that "edit" has selected.
	path      []string
	candidate Candidate
}

func (d *junosDialect) isInConfigurationMode() bool { return d.isConfiguring }

func (d *junosDialect) applyMode(mode string) {
	if mode != "" && !d.isConfiguring {
		d.candidate.IsShared = true
	}
	d.isConfiguring = mode != ""
}

func (d *junosDialect) executeWords(typed *command, words []string) (executed result) {
	if !d.isConfiguring {
		return d.executeOperational(typed, words)
	}
	executed = d.executeEdit(typed, d.path, words)
	if match := getEditPathPattern().FindStringSubmatch(typed.output); match != nil {
		d.path = splitWords(match[1])
	}
	if hasLeft := !d.isConfiguring && typed.next.kind == promptNone || typed.next.kind == promptCommand && typed.next.mode == ""; hasLeft {
		executed.operations = append(executed.operations, d.releaseLock()...)
	}
	return executed
}

func (d *junosDialect) releaseLock() (releases []protocol.Operation) {
	if d.holdsLock {
		releases, d.holdsLock = append(releases, NewLockOperation(protocol.KindUnlock, CandidateNamespace)), false
	}
	return releases
}

func (d *junosDialect) executeOperational(typed *command, words []string) result {
	operands, filter := cutFilter(words[1:])
	switch verb := findKeyword(words[0], "show configure edit set exit quit ping traceroute"); {
	case verb == "" || mayBeShellCommand(words) || verb == "set" && !slices.Contains(operands, "cli"):
		return result{isUnknown: true}
	case verb == "configure" || verb == "edit":
		return d.enterConfiguration(typed, findKeyword(strings.Join(operands, ""), "private exclusive"))
	case verb != "show" || len(operands) > 0 && findKeyword(operands[0], "version cli") != "":
		return result{}
	case len(operands) > 0 && isAbbreviation(operands[0], "configuration"):
		return showConfiguration(typed.output, operands[1:], filter)
	case len(operands) > 1 && isAbbreviation(operands[0], "interfaces"):
		// An operand may be an option, a pattern, or a unit such as ge-0/0/1.0.
		if name, _, _ := strings.Cut(operands[1], "."); strings.ContainsAny(name, "0123456789") && !strings.Contains(name, "*") {
			return newShowResult("interfaces " + name + " ")
		}
	}
	return newShowResult("")
}

func (d *junosDialect) enterConfiguration(typed *command, option string) (entered result) {
	if option == "exclusive" {
		entered = newResult(NewLockOperation(protocol.KindLock, CandidateNamespace))
	} else if typed.rejection != protocol.RejectionNone { // it stands for the changes that were to follow
		entered = newResult(protocol.Operation{Kind: protocol.KindWrite, Namespace: []byte(CandidateNamespace)})
	}
	if typed.rejection == protocol.RejectionNone {
		*d = junosDialect{isConfiguring: true, holdsLock: option == "exclusive", candidate: Candidate{IsShared: option == ""}}
	}
	return entered
}

// executeEdit executes a command of configuration mode at the level base.
func (d *junosDialect) executeEdit(typed *command, base, words []string) result {
	operands, filter := cutFilter(words[1:])
	if strings.Contains(typed.output, "load complete") { // it has applied the lines without errors
		typed.rejection = protocol.RejectionNone
	}
	path, isAccepted := expandRoot(slices.Concat(base, operands)), typed.rejection == protocol.RejectionNone
	switch verb := findKeyword(words[0], junosVerbs); {
	case verb == "run" && len(operands) > 0:
		return d.executeOperational(typed, words[1:])
	case verb == "top" && len(operands) > 0:
		return d.executeEdit(typed, nil, words[1:])
	case verb == "up" && len(cutLevelCount(operands)) > 0:
		return d.executeAbove(typed, cutLevelCount(words[1:]))
	case verb == "show":
		return d.showCandidate(typed.output, path, filter)
	case verb == "commit":
		return d.commitCandidate(typed, operands)
	case verb == "edit" && isAccepted:
		d.path = path
	case verb == "exit" || verb == "quit" || verb == "top" || verb == "up":
		d.isConfiguring = verb == "top" || verb == "up" || len(d.path) > 0 && len(operands) == 0
		d.path = nil // the line before the prompt corrects this
	case isAccepted && (verb == "discard" || verb == "rollback" && (len(operands) == 0 || operands[0] == "0")):
		return newResult(append(d.candidate.Discard(), newSideEffect())...)
	case verb != "edit" && verb != "status":
		changes := parseJunosChange(verb, path)
		if !isAccepted {
			return newResult(changes...)
		}
		if message := getNoisePattern().ReplaceAllString(typed.output, ""); strings.TrimSpace(message) != "" && !isWarning(message) {
			changes[0].IsUncertain = true
		}
		if verb == "" || verb == "rollback" { // a device with the same prompt may apply it at once
			return newResult(append(d.candidate.Stage(changes), newSideEffect())...)
		}
		if verb == "delete" && changes[0].IsWide() { // other statements may depend on those below it
			changes = append(changes, newSideEffect())
		}
		return newResult(d.candidate.Stage(changes)...)
	}
	return result{}
}

// cutLevelCount returns the command among the operands of "up".
func cutLevelCount(operands []string) []string {
	if len(operands) > 0 && strings.Trim(operands[0], "0123456789") == "" {
		return operands[1:]
	}
	return operands
}

// executeAbove executes the command of "up". Its level is unknown, since a level has one word or two.
func (d *junosDialect) executeAbove(typed *command, words []string) result {
	switch findKeyword(words[0], junosVerbs) {
	case "run", "top", "commit", "rollback", "discard", "status", "edit":
		return d.executeEdit(typed, nil, words)
	case "show":
		return d.showCandidate("", nil, nil)
	default:
		return d.executeEdit(typed, nil, []string{"load"}) // which may change any statement
	}
}

func (d *junosDialect) showCandidate(output string, path, filter []string) result {
	if !d.candidate.IsShared { // it shows the configuration at the start of the session
		stale := newShowResult(getJunosPrefix(path))
		for index := range stale.operations {
			stale.operations[index].MayBeStale = true
		}
		return stale
	}
	// The candidate has the running value of each setting that nobody has changed.
	shown := newShowResult(getJunosPrefix(path))
	for _, read := range showConfiguration(output, path, filter).operations {
		if len(read.Namespace) == 0 {
			read.Namespace, read.Value = []byte(CandidateNamespace), protocol.Value{}
			shown.operations = append(shown.operations, read)
		}
	}
	return shown
}

func (d *junosDialect) commitCandidate(typed *command, words []string) result {
	if typed.rejection == protocol.RejectionNone && strings.Contains(typed.output, "\nerror:") && !strings.Contains(typed.output, "commit complete") { // it follows all warnings
		typed.rejection = protocol.RejectionConstraint
	}
	var options []string
	for index := 0; index < len(words); index++ {
		if options = append(options, findKeyword(words[index], "check at and-quit confirmed comment")); options[len(options)-1] == "comment" {
			index++
		}
	}
	if slices.Contains(options, "check") {
		return d.showCandidate("", nil, nil)
	}
	// A commit that is scheduled or needs a confirmation changes the configuration later.
	committed := result{operations: d.candidate.ListCommitted(), isUnknown: slices.Contains(options, "at") || slices.Contains(options, "confirmed")}
	if len(committed.operations) == 0 { // the candidate may hold changes that the traffic does not show
		committed.operations = append(committed.operations, newSideEffect())
	}
	if typed.rejection == protocol.RejectionNone {
		d.candidate.Clear()
		d.isConfiguring = !slices.Contains(options, "and-quit")
	}
	return committed
}

func expandRoot(path []string) []string {
	if len(path) > 0 && findKeyword(path[0], junosRoots) != "" {
		return append([]string{findKeyword(path[0], junosRoots)}, path[1:]...)
	}
	return path
}

// splitUnit spells ge-0/0/1.0 as the device does.
func splitUnit(path []string) []string {
	if len(path) > 1 && path[0] == "interfaces" {
		if name, unit, hasUnit := strings.Cut(path[1], "."); hasUnit {
			return slices.Concat([]string{path[0], name, "unit", unit}, path[2:])
		}
	}
	return path
}

// getJunosPrefix covers the key of path and those below it. Only the name of a list entry is certain not to be abbreviated.
func getJunosPrefix(path []string) string {
	if path = splitUnit(path); len(path) > 1 && slices.Contains(junosLists, path[len(path)-2]) {
		return joinPath("", path...) + " "
	}
	return joinPath("", path...)
}

// parseJunosSetting returns the write of a statement, which is wide unless the statement is known.
func parseJunosSetting(path []string) protocol.Operation {
	path = splitUnit(path)
	if index := slices.Index(path, "["); index >= 0 {
		return newPrefixOperation(protocol.KindWrite, joinPath("", path[:index]...))
	}
	switch last := len(path) - 1; {
	case last < 1:
		return newPrefixOperation(protocol.KindWrite, joinPath("", path...))
	case IsScalar(path[last-1]):
		return newKeyOperation(protocol.KindWrite, joinPath("", path[:last]...), protocol.NewValue([]byte(strings.Trim(path[last], `"`))))
	case slices.Contains(junosLists, path[last-1]):
		return newKeyOperation(protocol.KindWrite, joinPath("", path...)+" (exists)", protocol.NewExistence(true))
	case slices.Contains(junosFlags, path[last]):
		return newKeyOperation(protocol.KindWrite, joinPath("", path...), protocol.NewExistence(true))
	default:
		// One line can set several leaves, so it may have changed anything below its last list entry.
		for ; last > 0 && !slices.Contains(junosLists, path[last-1]); last-- {
		}
		return newPrefixOperation(protocol.KindWrite, getJunosPrefix(path[:min(max(last+1, 2), len(path))]))
	}
}

func parseJunosChange(verb string, path []string) []protocol.Operation {
	setting, last := parseJunosSetting(path), len(path)-1
	switch {
	case verb == "" || verb == "rollback" || last < 0:
		return []protocol.Operation{newPrefixOperation(protocol.KindWrite, "")}
	case verb == "set" && slices.ContainsFunc(path[:max(last-1, 0)], IsScalar): // several leaves
		return []protocol.Operation{newPrefixOperation(protocol.KindWrite, getJunosPrefix(path[:slices.IndexFunc(path, IsScalar)]))}
	case verb == "set":
		return []protocol.Operation{setting}
	case verb != "delete":
		return []protocol.Operation{newPrefixOperation(protocol.KindWrite, getJunosPrefix(path[:min(len(path), 2)]))}
	case IsScalar(path[last]) || slices.Contains(junosFlags, path[last]):
		return []protocol.Operation{newKeyOperation(protocol.KindDelete, joinPath("", splitUnit(path)...), protocol.NewExistence(false))}
	case last > 0 && slices.Contains(junosLists, path[last-1]):
		return []protocol.Operation{newPrefixOperation(protocol.KindDelete, getJunosPrefix(path))}
	default:
		setting.IsUncertain, setting.Value = true, protocol.Value{}
		return []protocol.Operation{setting}
	}
}

// showConfiguration reads the running settings below path, in the format with braces or that of "display set".
func showConfiguration(output string, path, filter []string) result {
	path = expandRoot(path)
	shown := newShowResult(getJunosPrefix(path))
	filterText := strings.Join(filter, " ")
	isSetFormat := strings.HasPrefix(filterText, "display set") && !strings.Contains(filterText, "relative")
	if !isSetFormat && filterText != "" && filterText != "no-more" || strings.Contains(output, "---(more") {
		return shown
	}
	if len(path) > 0 && IsScalar(path[len(path)-1]) { // the output repeats the leaf's name
		path = path[:len(path)-1]
	}
	levels := [][]string{path}
	for line := range strings.Lines(output) {
		line, _, _ = strings.Cut(strings.TrimSpace(line), " ## ")
		words, parent := splitWords(strings.TrimRight(line, ";{")), levels[len(levels)-1]
		var setting protocol.Operation
		switch {
		case isSetFormat && strings.HasPrefix(line, "set "):
			setting = parseJunosSetting(words[1:])
		case strings.HasSuffix(line, "{"):
			levels = append(levels, slices.Concat(parent, words))
		case line == "}" && len(levels) > 1:
			levels = levels[:len(levels)-1]
		case strings.HasSuffix(line, ";"):
			setting = parseJunosSetting(slices.Concat(parent, words))
		}
		if len(levels) > maxSectionDepth {
			break
		}
		if !setting.IsWide() {
			shown.operations = append(shown.operations, newKeyOperation(protocol.KindRead, string(setting.Key), setting.Value))
		}
	}
	return shown
}
