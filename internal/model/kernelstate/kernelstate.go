// Package kernelstate says which of the kernel's configuration tables a call uses. Scripts on one host race
// through these tables as through a database, and reach each in several ways: netlink, ioctl, /proc and /sys.
package kernelstate

import (
	"iter"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Table describes one of event.KernelTables.
type Table struct {
	ID   event.KernelTables
	Name string
	// dependencies are the tables whose changes also change this one. A link that goes down loses its routes, for example.
	dependencies event.KernelTables
}

const addressTables = event.TableLinks | event.TableNetworkSettings | event.TableAddresses

// PacketTables are those that decide whether and when a packet arrives.
const PacketTables = allRoutingTables | event.TableNetfilter | event.TableIPsec

var tables = [...]Table{
	{event.TableMounts, "mounts", 0},
	{event.TableModules, "modules", 0},
	{event.TableHostName, "host name", 0},
	{event.TableLinks, "links", 0},
	{event.TableNetworkSettings, "network settings", event.TableLinks},
	{event.TableAddresses, "addresses", addressTables},
	{event.TableRoutes, "routes", addressTables},
	{event.TableNeighbors, "neighbors", addressTables},
	{event.TableTrafficControl, "traffic control", event.TableLinks},
	{event.TableNetfilter, "netfilter", event.TableModules},
	{event.TableIPsec, "ipsec", event.TableModules},
	{event.TableGenericNetlink, "generic netlink", event.TableLinks},
}

// HasTablePrefix reports whether key starts with the name of a table.
func HasTablePrefix(key string) bool {
	return slices.ContainsFunc(tables[:], func(table Table) bool { return strings.HasPrefix(key, table.Name) })
}

// IsPerNamespace reports whether each network namespace has its own copy of the table.
func (t Table) IsPerNamespace() bool { return t.ID >= event.TableNetworkSettings }

// AllTables iterates over the tables of use and their dependencies, and says for each whether it is written.
func AllTables(use event.TableUse) iter.Seq2[Table, bool] {
	return func(yield func(Table, bool) bool) {
		used := use.Read | use.Written
		for _, table := range tables {
			if table.ID&(use.Read|use.Written) != 0 {
				used |= table.dependencies
			}
		}
		for _, table := range tables {
			if table.ID&used != 0 && !yield(table, table.ID&use.Written != 0) {
				return
			}
		}
	}
}

// ClassifyCall returns the tables that the call of an Entry or Input uses by itself, without a message or a path.
func ClassifyCall(e *event.Event) event.TableUse {
	switch {
	case e.Call == unix.SYS_SETSOCKOPT && isNetfilterOption(e):
		return event.TableUse{Written: event.TableNetfilter}
	case e.Call == unix.SYS_GETSOCKOPT && isNetfilterOption(e):
		return event.TableUse{Read: event.TableNetfilter}
	case e.Call == unix.SYS_SETSOCKOPT && e.Arguments[1] == unix.SOL_SOCKET && e.Arguments[2] == unix.SO_BINDTODEVICE:
		return event.TableUse{Read: event.TableLinks}
	default:
		return e.GetEffects().Tables
	}
}

// isNetfilterOption reports whether a socket option is the one with which iptables-legacy replaces a table or starts to read it.
func isNetfilterOption(e *event.Event) bool {
	const baseOption = 64 // IPT_SO_SET_REPLACE and IPT_SO_GET_INFO, and the same for IP6T
	return (e.Arguments[1] == unix.SOL_IP || e.Arguments[1] == unix.SOL_IPV6) && e.Arguments[2] == baseOption
}

// networkFileTables maps the entries of /proc/net to the table that they show. The others hold sockets and counters.
var networkFileTables = map[string]event.KernelTables{
	"dev": event.TableLinks, "dev_mcast": event.TableLinks, "dev_snmp6": event.TableLinks,
	"bonding": event.TableLinks, "vlan": event.TableLinks, "wireless": event.TableLinks,
	"if_inet6": event.TableAddresses, "anycast6": event.TableAddresses,
	"route": event.TableRoutes, "ipv6_route": event.TableRoutes, "fib_trie": event.TableRoutes,
	"arp":             event.TableNeighbors,
	"ip_tables_names": event.TableNetfilter, "ip6_tables_names": event.TableNetfilter,
	"nf_conntrack": event.TableNetfilter, "xt_recent": event.TableNetfilter,
	"ip_vs": event.TableGenericNetlink,
}

// IsKernelPath reports whether an absolute path is in /proc or /sys.
func IsKernelPath(name string) bool {
	return strings.HasPrefix(name, "/proc/") || strings.HasPrefix(name, "/sys/")
}

// ClassifyPath returns the tables that a clean path in /proc or /sys shows. If it shows none,
// isSetting says whether the file holds state of its own that processes share, as a sysctl does.
func ClassifyPath(name string) (shown event.KernelTables, isSetting bool) {
	isBelow := func(directory string) bool { return name == directory || strings.HasPrefix(name, directory+"/") }
	switch {
	case isBelow("/proc/sys/net"):
		return event.TableNetworkSettings, false
	case isBelow("/sys/class/net"), isBelow("/sys/devices") && strings.Contains(name+"/", "/net/"):
		return event.TableLinks | event.TableGenericNetlink, false
	case name == "/proc/sys/kernel/hostname", name == "/proc/sys/kernel/domainname":
		return event.TableHostName, false
	case isBelow("/proc/sys"), isBelow("/sys"):
		return 0, true
	case name == "/proc/modules":
		return event.TableModules, false
	case path.Base(name) == "mounts", path.Base(name) == "mountinfo":
		return event.TableMounts, false
	}
	_, inNetwork, _ := strings.Cut(name, "/net/") // of /proc/net, /proc/self/net or /proc/PID/net
	entry, _, _ := strings.Cut(inNetwork, "/")
	return networkFileTables[entry], false
}
