package kernel

import (
	"net/netip"
	"slices"
	"time"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
)

// hostTable maps an IP address to the boots of the recorded hosts that have it.
type hostTable map[netip.Addr][]hostBoot

// hostBoot has a traffic.GetHostScope, and the host name and the earliest StartTime of its scripts.
type hostBoot struct {
	scope, hostName string
	startTime       time.Time
}

func findBoot(boots []hostBoot, scope string) int {
	return slices.IndexFunc(boots, func(boot hostBoot) bool { return boot.scope == scope })
}

func newHostTable(processes []event.Process) hostTable {
	hosts := hostTable{}
	for _, process := range processes {
		if process.Parent != event.NoParent {
			continue
		}
		boot := hostBoot{traffic.GetHostScope(process.Script), process.Script.Host, process.Script.StartTime}
		for _, text := range process.Script.HostAddresses {
			address, err := netip.ParseAddr(text)
			switch index := findBoot(hosts[address], boot.scope); {
			case err != nil:
			case index < 0:
				hosts[address] = append(hosts[address], boot)
			case boot.startTime.Before(hosts[address][index].startTime):
				hosts[address][index] = boot
			}
		}
	}
	return hosts
}

// findHost returns the recorded host that script reaches at endpoint, or "".
func (t hostTable) findHost(script *event.Script, endpoint traffic.Endpoint) string {
	if endpoint.Scope != "" {
		return endpoint.Scope
	}
	switch candidates := t[endpoint.Address.IP.Addr()]; {
	case len(candidates) == 1:
		return candidates[0].scope
	case findBoot(candidates, traffic.GetHostScope(script)) >= 0: // a bridge address that many hosts have
		return traffic.GetHostScope(script)
	default:
		return ""
	}
}

// findHostAt is like findHost, but of several boots of one host it returns the last that had started a script at instant.
func (t hostTable) findHostAt(script *event.Script, endpoint traffic.Endpoint, instant time.Time) string {
	if scope := t.findHost(script, endpoint); scope != "" {
		return scope
	}
	var latest hostBoot
	candidates := t[endpoint.Address.IP.Addr()]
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
