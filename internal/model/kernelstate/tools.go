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

// ClassifyCommand returns the tables that the command line of an exec may use, and the arguments of its tool. Only that line is recorded
// of a set-user-ID program such as mount, and of one that sudo runs.
func ClassifyCommand(entry *event.Event) (use event.TableUse, arguments []string) {
	var words []string
	for role, argument := range entry.Buffers.All() {
		if role == event.RoleArgument {
			words = append(words, strings.Fields(string(argument))...) // it may be the command of a shell
		}
	}
	for index, word := range words {
		found, isKnown := tools[path.Base(word)]
		if !isKnown {
			continue
		}
		use, arguments = event.TableUse{Written: found.tables}, words[index+1:]
		isQueryWord := func(argument string) bool { return slices.Contains(found.queryWords, argument) }
		if len(arguments) == 0 || slices.ContainsFunc(arguments, isQueryWord) {
			use = use.ConvertToRead()
		}
		break
	}
	return use, arguments
}
