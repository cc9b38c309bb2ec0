package kernel

import (
	"net/netip"
	"slices"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
)

// hostTable maps an IP address to the traffic.GetHostScope of the recorded hosts that have it.
type hostTable map[netip.Addr][]string

func newHostTable(processes []event.Process) hostTable {
	hosts := hostTable{}
	for _, process := range processes {
		if process.Parent != event.NoParent {
			continue
		}
		host := traffic.GetHostScope(process.Script)
		for _, text := range process.Script.HostAddresses {
			if address, err := netip.ParseAddr(text); err == nil && !slices.Contains(hosts[address], host) {
				hosts[address] = append(hosts[address], host)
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
		return candidates[0]
	case slices.Contains(candidates, traffic.GetHostScope(script)): // a bridge address that many hosts have
		return traffic.GetHostScope(script)
	default:
		return ""
	}
}
