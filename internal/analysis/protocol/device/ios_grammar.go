package device

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol"
)

// statementKind says how a line of the configuration divides into a key and a value.
type statementKind uint8

const (
	// statementValue has one value, which is the rest of the line.
	statementValue statementKind = iota + 1
	// statementSecret has one value, which the device shows in another form.
	statementSecret
	// statementMember is a flag, or one of several that its operands tell apart.
	statementMember
	// statementSection enters a section, whose path is the whole line.
	statementSection
)

// statement is a form of line. In keywords, "*" stands for an operand that is part of the key.
type statement struct {
	keywords []string
	kind     statementKind
}

func parseLazily(forms map[statementKind]string) func() []statement {
	return sync.OnceValue(func() []statement { return parseStatements(forms) })
}

func parseStatements(forms map[statementKind]string) (statements []statement) {
	for kind, list := range forms {
		for form := range strings.SplitSeq(list, ",") {
			statements = append(statements, statement{strings.Fields(form), kind})
		}
	}
	slices.SortFunc(statements, func(first, second statement) int { return slices.Compare(first.keywords, second.keywords) })
	return statements
}

var (
	getGlobalStatements = parseLazily(map[statementKind]string{
		statementValue: `hostname, ip domain-name, ip domain name, snmp-server location, snmp-server contact, clock timezone, spanning-tree mode,
			ip default-gateway, vtp mode, vtp domain, logging source-interface, ntp source`,
		statementSecret: `enable secret, enable password`,
		statementMember: `ip routing, ip route * * *, ipv6 route * *, ntp server *, logging host *, feature *`,
		statementSection: `interface *, vlan *, router *, line *, route-map *, ip access-list *, ipv6 access-list *, class-map *, policy-map *,
			vrf definition *, vrf instance *, vrf context *, ip vrf *, ip dhcp pool *, key chain *, tacacs server *, radius server *, management *`,
	})
	getSectionStatements = parseLazily(map[statementKind]string{
		statementValue: `description, name, mtu, ip mtu, speed, duplex, bandwidth, encapsulation, channel-group, ip address, vrf forwarding,
			switchport mode, switchport access vlan, switchport voice vlan, switchport trunk native vlan, switchport trunk allowed vlan,
			ip ospf cost, router-id, bgp router-id, rd, exec-timeout, neighbor * remote-as, neighbor * description, neighbor * update-source`,
		statementSecret:  `password, neighbor * password`,
		statementMember:  `shutdown, ip helper-address *, network *, neighbor * shutdown, neighbor * activate`,
		statementSection: `address-family *`,
	})
	// exactWords are keywords that are also the start of a keyword of those tables.
	exactWords = strings.Fields("ip host log key route router name vrf")
)

// matchStatement returns the statement that words start with, and words with its keywords in full.
func matchStatement(statements []statement, words []string) (*statement, []string) {
	for index := range statements {
		keywords := statements[index].keywords
		if len(words) >= len(keywords) && slices.EqualFunc(words[:len(keywords)], keywords, func(word, keyword string) bool {
			return keyword == "*" || word == keyword || isAbbreviation(word, keyword) && !slices.Contains(exactWords, word)
		}) {
			words = slices.Clone(words)
			for position, keyword := range keywords {
				if keyword != "*" {
					words[position] = keyword
				}
			}
			return &statements[index], words
		}
	}
	return nil, words
}

// interfaceTypes are in the order in which an abbreviation is tried.
const interfaceTypes = `Ethernet FastEthernet GigabitEthernet TenGigabitEthernet TwoGigabitEthernet TwentyFiveGigE FortyGigabitEthernet HundredGigE
	Port-channel Loopback Vlan Vxlan Tunnel Serial Management Bundle-Ether`

var getInterfacePattern = compileLazily(`^([[:alpha:]][[:alpha:]-]*) ?(\d[\d/.:]*)$`)

// parseInterface returns the full name of the one interface that words name, or "".
func parseInterface(words []string) string {
	match := getInterfacePattern().FindStringSubmatch(strings.Join(words, " "))
	if match == nil {
		return ""
	}
	for name := range strings.FieldsSeq(interfaceTypes) {
		if len(match[1]) <= len(name) && strings.EqualFold(match[1], name[:len(match[1])]) {
			return name + match[2]
		}
	}
	return strings.ToLower(match[1]) + match[2]
}

// section is a level of the configuration.
type section struct {
	mode string
	// keyword is the first word of the line that entered the section.
	keyword string
	// path is empty for the top level. If isWide is set, it is only a prefix of the paths that the section stands for.
	path   string
	isWide bool
	// isMerged marks an address family. It has the path of its parent, whose lines can change it, and no exact keys.
	isMerged bool
}

// openSection returns the section that a line enters.
func (s section) openSection(words []string) section {
	opened := section{path: joinPath(s.path, words...), isWide: s.isWide}
	switch {
	case s.isWide:
		opened.path = s.path
	case words[0] == "interface" && parseInterface(words[1:]) != "":
		opened.path = joinPath(s.path, words[0], parseInterface(words[1:]))
	case words[0] == "vlan" && len(words) == 2 && !strings.ContainsAny(words[1], ",-"):
	case slices.Contains(words, "access-list") || words[0] == "class-map":
		// The type before the name is optional.
		opened.path = joinPath(s.path, slices.DeleteFunc(slices.Clone(words), func(word string) bool {
			return findKeyword(word, "standard extended match-any match-all") != "" && word != words[len(words)-1]
		})...)
	case words[0] == "address-family":
		opened.path, opened.isMerged = s.path, true
	case words[0] == "route-map": // the words after the name have defaults
		opened.path, opened.isWide = joinPath(s.path, words[:min(len(words), 2)]...)+" ", true
	case words[0] == "interface" || words[0] == "vlan" || words[0] == "line": // a range
		opened.path, opened.isWide = joinPath(s.path, words[0])+" ", true
	}
	return opened
}

// getPrefix returns the prefix of the keys of the section that start with keyword.
func (s section) getPrefix(keyword string) string {
	if s.isWide {
		return s.path
	}
	return joinPath(s.path, keyword)
}

// newExistence returns the operation on the key that says that the section exists. Entering a section creates it.
func (s section) newExistence(kind protocol.Kind) protocol.Operation {
	operation := newKeyOperation(kind, s.getPrefix("(exists)"), protocol.NewExistence(true))
	if s.isWide {
		operation = newPrefixOperation(kind, s.path)
	}
	operation.IsIndirect = kind.IsMutation()
	return operation
}

func (s section) listStatements() []statement {
	if s.path == "" && !s.isWide {
		return getGlobalStatements()
	}
	return getSectionStatements()
}

// parseSetting returns the operation of a line of the section, which does not enter another.
func (s section) parseSetting(words []string) protocol.Operation {
	negation := findKeyword(words[0], "no")
	if strings.EqualFold(words[0], "default") {
		negation = "default"
	}
	if negation != "" && len(words) > 1 {
		words = words[1:]
	}
	known, words := matchStatement(s.listStatements(), words)
	if known == nil || s.isWide || s.isMerged {
		return newPrefixOperation(protocol.KindWrite, s.getPrefix(getKeywords(words)))
	}
	key, value := joinPath(s.path, words[:len(known.keywords)]...), parseValue(known, words[len(known.keywords):])
	switch known.kind {
	case statementSection:
		opened := s.openSection(words)
		if negation == "no" && !opened.isWide && !opened.isMerged {
			return newPrefixOperation(protocol.KindDelete, opened.getPrefix(""))
		}
		return newPrefixOperation(protocol.KindWrite, opened.getPrefix(""))
	case statementMember:
		if known.keywords[len(known.keywords)-1] == "*" { // further words may be options or part of the identity
			return newPrefixOperation(protocol.KindWrite, key+" ")
		}
	}
	operation := newKeyOperation(protocol.KindWrite, key, value)
	if operation.IsUncertain = value.State == protocol.StateUnknown || negation == "default"; negation != "" && !operation.IsUncertain {
		operation.Kind, operation.Value = protocol.KindDelete, protocol.NewExistence(false)
	} else if operation.IsUncertain {
		operation.Value = protocol.Value{}
	}
	return operation
}

// getKeywords returns the start of an unknown line that every setting which it can change has in common.
func getKeywords(words []string) string {
	first := strings.ToLower(words[0])
	switch {
	case first[0] <= '9' || findKeyword(first, "permit deny remark rollback replace copy load") != "": // an entry of an access list, or any change
		return ""
	case len(words) == 1:
		return first
	case first == "ip" || first == "ipv6":
		return first + " " + words[1]
	case len(first) > len("no") && findKeyword(first, "neighbor username") != "":
		return findKeyword(first, "neighbor username") + " " + words[1] + " "
	case first == "access-list":
		return "ip access-list " + words[1] + " "
	default:
		return first
	}
}

// parseValue returns the value as the device shows it, or an unknown one for a line that edits the previous value.
func parseValue(known *statement, operands []string) protocol.Value {
	text, last := strings.Join(operands, " "), known.keywords[len(known.keywords)-1]
	switch {
	case known.kind != statementValue || len(operands) == 0:
		return protocol.NewExistence(true)
	case last == "address" && len(operands) > 1 && isAbbreviation(operands[len(operands)-1], "secondary"):
		return protocol.Value{}
	case slices.Contains(known.keywords, "allowed"):
		return parseVLANList(text)
	case last == "mode" && findKeyword(text, "access trunk") != "":
		text = findKeyword(text, "access trunk")
	}
	return protocol.NewValue([]byte(text))
}

// parseVLANList spells a list such as "12,10-11" as single numbers and ranges in ascending order.
func parseVLANList(text string) protocol.Value {
	const vlanCount = 4096
	var isMember [vlanCount + 1]bool
	for item := range strings.SplitSeq(text, ",") {
		first, last, isRange := strings.Cut(item, "-")
		if !isRange {
			last = first
		}
		start, startErr := strconv.ParseUint(first, 10, 12)
		end, endErr := strconv.ParseUint(last, 10, 12)
		if startErr != nil || endErr != nil {
			return protocol.Value{}
		}
		for vlan := start; vlan <= end; vlan++ {
			isMember[vlan] = true
		}
	}
	var items []string
	for vlan := 0; vlan < vlanCount; vlan++ {
		if start := vlan; isMember[vlan] {
			vlan += slices.Index(isMember[vlan:], false) - 1
			if items = append(items, strconv.Itoa(start)); vlan > start {
				items[len(items)-1] += "-" + strconv.Itoa(vlan)
			}
		}
	}
	return protocol.NewValue([]byte(strings.Join(items, ",")))
}

// parseRunningConfig returns a read of each known setting that output shows. isFiltered says that
// lines may be missing, so that an indented line does not show its section.
func parseRunningConfig(output string, isFiltered bool) (reads []protocol.Operation) {
	type level struct {
		section
		indent int
	}
	levels, readIndexes := []level{{indent: -1}}, map[string]int{}
	for line := range strings.Lines(output) {
		words, indent := splitWords(line), len(line)-len(strings.TrimLeft(line, " "))
		if len(words) == 0 || words[0][0] == '!' || isFiltered && indent > 0 {
			continue
		}
		if words[0] == "banner" { // its text could look like settings
			break
		}
		for levels[len(levels)-1].indent >= indent {
			levels = levels[:len(levels)-1]
		}
		parent, opened := levels[len(levels)-1].section, section{isWide: true}
		var read protocol.Operation
		if known, words := matchStatement(parent.listStatements(), words); known != nil && known.kind == statementSection {
			opened = parent.openSection(words)
			read = opened.newExistence(protocol.KindRead)
		} else if indent == 0 || len(levels) > 1 {
			read = parent.parseSetting(words)
		}
		if levels = append(levels, level{opened, indent}); read.IsWide() {
			continue
		}
		// A long list of VLANs continues on further lines.
		if index, isRepeated := readIndexes[string(read.Key)]; isRepeated {
			reads[index].Value = protocol.Value{}
		} else {
			readIndexes[string(read.Key)], reads = len(reads), append(reads, newKeyOperation(protocol.KindRead, string(read.Key), read.Value))
		}
	}
	return reads
}
