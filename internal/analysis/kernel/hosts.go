package kernel

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
)

// hostTable identifies the recorded hosts.
type hostTable struct {
	// boots has those that have each IP address.
	boots map[netip.Addr][]hostBoot
	// firstScopes maps the traffic.GetHostScope of each boot to that of the first with the same name and addresses. What
	// is sent to an IP address reaches whichever of them is running, so no clock has to choose one.
	firstScopes map[string]string
}

// hostBoot has a traffic.GetHostScope, and the host name and the earliest StartTime of its scripts.
type hostBoot struct {
	scope, hostName string
	startTime       time.Time
}

func findBoot(boots []hostBoot, scope string) int {
	return slices.IndexFunc(boots, func(boot hostBoot) bool { return boot.scope == scope })
}

func newHostTable(processes []event.Process) hostTable {
	var scripts []*event.Script
	for _, process := range processes {
		if process.Parent == event.NoParent {
			scripts = append(scripts, process.Script)
		}
	}
	slices.SortStableFunc(scripts,
		func(first, second *event.Script) int { return first.StartTime.Compare(second.StartTime) })
	t, machines := hostTable{map[netip.Addr][]hostBoot{}, map[string]string{}}, map[string]string{}
	for _, script := range scripts {
		scope := traffic.GetHostScope(script)
		if t.firstScopes[scope] == "" {
			// A link-local address changes with the MAC address, which a virtual interface gets anew at each boot.
			addresses := slices.DeleteFunc(slices.Sorted(slices.Values(script.HostAddresses)), func(text string) bool {
				address, _ := netip.ParseAddr(text)
				return address.IsLinkLocalUnicast()
			})
			machine := script.Host + " " + strings.Join(addresses, " ")
			if machines[machine] == "" || len(addresses) == 0 {
				machines[machine] = scope
			}
			t.firstScopes[scope] = machines[machine]
		}
		boot := hostBoot{t.firstScopes[scope], script.Host, script.StartTime}
		for _, text := range script.HostAddresses {
			if address, err := netip.ParseAddr(text); err == nil && findBoot(t.boots[address], boot.scope) < 0 {
				t.boots[address] = append(t.boots[address], boot)
			}
		}
	}
	return t
}

// getFirstScope returns what findHost does for the IP addresses of the host of script.
func (t hostTable) getFirstScope(script *event.Script) string {
	return t.firstScopes[traffic.GetHostScope(script)]
}

// findHost returns the recorded host that script reaches at endpoint, or "".
func (t hostTable) findHost(script *event.Script, endpoint traffic.Endpoint) string {
	switch candidates := t.boots[endpoint.Address.IP.Addr()]; {
	case endpoint.Scope != "" && !endpoint.Address.IP.IsValid():
		return endpoint.Scope
	case endpoint.Scope != "":
		return t.getFirstScope(script)
	case len(candidates) == 1:
		return candidates[0].scope
	case findBoot(candidates, t.getFirstScope(script)) >= 0: // a bridge address that many hosts have
		return t.getFirstScope(script)
	default:
		return ""
	}
}

// findHostAt is like findHost, but of several boots of one host with different addresses it returns the last that had
// started a script at instant.
func (t hostTable) findHostAt(script *event.Script, endpoint traffic.Endpoint, instant time.Time) string {
	if scope := t.findHost(script, endpoint); scope != "" {
		return scope
	}
	var latest hostBoot
	candidates := t.boots[endpoint.Address.IP.Addr()]
	for _, boot := range candidates {
		if boot.hostName != candidates[0].hostName {
			return ""
		}
		if !boot.startTime.After(instant) && boot.startTime.After(latest.startTime) {
			latest = boot
		}
	}
	return latest.scope
}
