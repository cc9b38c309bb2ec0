package kernelstate

import (
	"path"
	"slices"
	"strings"

	"reprise/internal/model/event"
)

// tool describes a program that changes tables.
type tool struct {
	tables event.KernelTables
	// queryWords are arguments with which it only reads.
	queryWords []string
}

var (
	queryVerbs      = []string{"show", "list", "get", "monitor"}
	iptablesQueries = []string{"-L", "-S", "-C", "--list", "--list-rules", "--check"}
)

var tools = map[string]tool{
	"mount": {tables: event.TableMounts}, "umount": {tables: event.TableMounts},
	"fusermount": {tables: event.TableMounts}, "fusermount3": {tables: event.TableMounts},
	"modprobe": {tables: event.TableModules}, "insmod": {tables: event.TableModules}, "rmmod": {tables: event.TableModules},
	"hostname": {tables: event.TableHostName}, "sysctl": {tables: event.TableNetworkSettings},
	"ifconfig": {tables: event.TableLinks}, "ethtool": {tables: event.TableGenericNetlink},
	"route": {tables: event.TableRoutes}, "arp": {tables: event.TableNeighbors},
	// All tables of NETLINK_ROUTE depend on the links.
	"ip": {event.TableLinks, queryVerbs}, "bridge": {event.TableLinks, queryVerbs},
	"tc": {event.TableTrafficControl, queryVerbs}, "nft": {event.TableNetfilter, queryVerbs},
	"iptables": {event.TableNetfilter, iptablesQueries}, "ip6tables": {event.TableNetfilter, iptablesQueries},
}

// listCommands returns the words of each command in the command line of an exec, which may be that of a shell.
func listCommands(entry *event.Event) (commands [][]string) {
	var line strings.Builder
	for role, argument := range entry.Buffers.All() {
		if role == event.RoleArgument {
			line.WriteString(string(argument) + " ")
		}
	}
	splitText := func(text, separators string) []string {
		return strings.FieldsFunc(text, func(character rune) bool { return strings.ContainsRune(separators, character) })
	}
	for _, command := range splitText(line.String(), ";|&()`\n") {
		commands = append(commands, splitText(strings.NewReplacer("<", " < ", ">", " > ").Replace(command), " \t'\""))
	}
	return commands
}

// ClassifyCommand returns the tables that the command line of an exec may use, and the arguments of its tools. Only that line is recorded
// of a set-user-ID program such as mount, and of one that sudo runs.
func ClassifyCommand(entry *event.Event) (use event.TableUse, arguments []string) {
	isInOtherNamespace := false
	for _, words := range listCommands(entry) {
		words = slices.DeleteFunc(words, func(word string) bool { return word == "<" || word == ">" })
		for index, word := range words {
			isInOtherNamespace = isInOtherNamespace || path.Base(word) == "nsenter"
			found, isKnown := tools[path.Base(word)]
			if !isKnown {
				continue
			}
			operands, own := words[index+1:], event.TableUse{Written: found.tables}
			if slices.Contains(operands, "netns") && slices.Contains(operands, "exec") { // any program may follow
				isInOtherNamespace = true
				use.Written |= found.tables
				continue
			}
			if len(operands) == 0 || slices.ContainsFunc(operands, func(operand string) bool { return slices.Contains(found.queryWords, operand) }) {
				own = own.ConvertToRead()
			}
			use.Add(own)
			arguments = append(arguments, operands...)
			break
		}
	}
	readPaths, writtenPaths := ListCommandPaths(entry)
	for index, name := range slices.Concat(writtenPaths, readPaths) {
		named, _ := ClassifyPath(name)
		if use.Read |= named; index < len(writtenPaths) && (strings.HasPrefix(name, "/proc/sys/") || strings.HasPrefix(name, "/sys/")) {
			use.Written |= named
		}
	}
	if isInOtherNamespace && use.Written != 0 { // each table of that unknown namespace depends on one of these
		use.Written |= event.TableLinks | event.TableModules
	}
	return use, arguments
}

// readerNames are programs that do not write to the files in their operands.
var readerNames = strings.Fields("cat head tail less more grep egrep fgrep awk cut sort tr wc od xxd hexdump strings ls stat find readlink test [ diff cmp")

// ListCommandPaths returns the files in /proc and /sys that the command line of an exec reads or may write, also as the operands of sysctl.
func ListCommandPaths(entry *event.Event) (readPaths, writtenPaths []string) {
	for _, words := range listCommands(entry) {
		followsSysctl, followsReader, previous := false, false, ""
		for _, word := range words {
			name, _, hasValue := strings.Cut(strings.TrimPrefix(word, "of="), "=")
			isWritten := previous == ">" || previous != "<" && !followsReader
			if followsSysctl && strings.IndexAny(name, "-./") > 0 {
				name, isWritten = "/proc/sys/"+strings.ReplaceAll(name, ".", "/"), hasValue
			}
			if IsKernelPath(name) && isWritten {
				writtenPaths = append(writtenPaths, path.Clean(name))
			} else if IsKernelPath(name) {
				readPaths = append(readPaths, path.Clean(name))
			}
			followsSysctl = followsSysctl || path.Base(word) == "sysctl"
			followsReader, previous = followsReader || slices.Contains(readerNames, path.Base(word)), word
		}
	}
	return readPaths, writtenPaths
}
