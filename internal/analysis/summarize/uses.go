package summarize

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/recording/activity"
)

const (
	// initialSliceLength is the time within which the accesses to one resource become one use.
	initialSliceLength = 8 * time.Second
	maxTokenCount      = 16
	// The peers of the keys that stand for a bound port and for an SSH connection.
	portsPeer, sessionsPeer = "ports", "sessions"
)

// systemSockets are the prefixes of sockets that libc and logging use, whatever a script does.
var systemSockets = []string{"/dev/log", "/var/run/nscd/", "/run/nscd/", "/run/systemd/", "/var/lib/sss/"}

func parsePeer(peer string) descriptor.Address {
	if address, err := netip.ParseAddrPort(peer); err == nil {
		return descriptor.Address{IP: address}
	}
	return descriptor.Address{Path: peer}
}

func isHostLocal(ip netip.Addr) bool { return ip.IsLoopback() || ip.IsUnspecified() }

// formatPeer returns the activity.Use.Peer of an address.
func formatPeer(script *event.Script, address descriptor.Address) (peer string, isShared bool) {
	isSystemSocket := func(prefix string) bool { return strings.HasPrefix(address.Path, prefix) }
	if address.IP.IsValid() {
		address.IP = netip.AddrPortFrom(address.IP.Addr().Unmap(), address.IP.Port())
	}
	switch ip := address.IP.Addr(); {
	case address.IsZero() || slices.ContainsFunc(systemSockets, isSystemSocket):
		return "", false
	case resource.IsLocalHost(ip):
		return fmt.Sprint("127.0.0.1:", address.IP.Port(), "@", script.Host), true
	case !ip.IsValid() || ip.IsLoopback():
		return address.String() + "@" + script.Host, true
	default:
		return address.String(), true
	}
}

func hashFileNamespace(nameHash uint32) uint64 { return 1<<32 | uint64(nameHash) }

// useKey identifies the accesses that are merged into one use.
type useKey struct {
	kind         activity.Kind
	flags        activity.Flags
	class        uint16
	namespace    uint64
	peer, target string
	slice        int64
}

// useSet merges accesses into uses, in bounded memory.
type useSet struct {
	script      *event.Script
	startTime   activity.Time
	sliceLength time.Duration
	isNeeded    func(*activity.Use) bool
	byKey       map[useKey]*activity.Use
	// hasDroppedUses says that some keys have become coarse.
	hasDroppedUses bool
}

func newUseSet(script *event.Script, startTime activity.Time, isNeeded func(*activity.Use) bool) *useSet {
	return &useSet{script, startTime, initialSliceLength, isNeeded, map[useKey]*activity.Use{}, false}
}

func getResourceKey(use *activity.Use) useKey {
	const identityFlags = activity.FlagLocal | activity.FlagSession | activity.FlagImplied | activity.FlagCoarse
	return useKey{use.Kind, use.Flags & identityFlags, use.Class, use.Namespace, use.Peer, use.Target, 0}
}

func (s *useSet) addUse(added activity.Use) {
	s.mergeUse(added)
	if len(s.byKey) > 4*activity.MaxUseCount {
		s.reduceUses()
	}
}

func (s *useSet) mergeUse(added activity.Use) {
	key := getResourceKey(&added)
	key.slice = int64(activity.Interval{Start: s.startTime,
		End: cmp.Or(added.WriteTime, added.Start)}.GetLength() / s.sliceLength)
	use := s.byKey[key]
	if use == nil {
		use = new(added)
		use.Tokens, use.RequestCount, s.byKey[key] = nil, 0, use
	}
	use.Flags, use.Fields, use.WrittenFields = use.Flags|added.Flags, use.Fields|added.Fields,
		use.WrittenFields|added.WrittenFields
	use.Interval, use.WriteTime = use.Join(added.Interval), max(use.WriteTime, added.WriteTime)
	use.ReadTime = min(cmp.Or(use.ReadTime, added.ReadTime), cmp.Or(added.ReadTime, use.ReadTime))
	use.RequestCount += added.RequestCount
	if added.Wait.GetLength() > use.Wait.GetLength() {
		use.Wait = added.Wait
	}
	for _, token := range added.Tokens {
		if !slices.Contains(use.Tokens, token) {
			use.Tokens = append(use.Tokens[max(len(use.Tokens)+1-maxTokenCount, 0):], token)
		}
	}
}

// convertToCoarse returns a use that says only that the run must be read to learn what it did to the peer or to files
// of that name.
func (s *useSet) convertToCoarse(use activity.Use) activity.Use {
	coarse := activity.Use{Kind: activity.KindPeer, Flags: activity.FlagCoarse, Peer: use.Peer, Target: s.script.Run,
		Interval: use.Interval}
	if use.HasFlag(activity.FlagLocal) {
		coarse.Kind, coarse.Flags, coarse.Peer = activity.KindRange, activity.FlagCoarse|activity.FlagLocal, ""
		coarse.Namespace, coarse.Class, coarse.WriteTime = use.Namespace, activity.RangeClass, use.WriteTime
		coarse.Fields, coarse.WrittenFields = activity.AllFields, activity.AllFields
	}
	return coarse
}

// convertToWildcard is convertToCoarse for any peer, or any file of the host.
func (s *useSet) convertToWildcard(use activity.Use) activity.Use {
	use.Peer, use.Namespace = activity.AnyPeer, activity.HashHostFiles(s.script.Host)
	return s.convertToCoarse(use)
}

func compareUses(a, b activity.Use) int {
	if a.End != b.End {
		return cmp.Compare(a.End, b.End)
	}
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Target, b.Target), cmp.Compare(a.Peer, b.Peer),
		cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Flags, b.Flags),
		cmp.Compare(a.Class, b.Class))
}

// takeUses empties the set.
func (s *useSet) takeUses() []activity.Use {
	uses := make([]activity.Use, 0, len(s.byKey))
	for _, use := range s.byKey {
		uses = append(uses, *use)
	}
	clear(s.byKey)
	slices.SortFunc(uses, compareUses)
	return uses
}

// reduceUses leaves at most activity.MaxUseCount. It gives up the precision of times first, and then that of the oldest
// keys.
func (s *useSet) reduceUses() {
	const maxSliceLength = 1000 * 24 * time.Hour
	for len(s.byKey) > activity.MaxUseCount && len(s.byKey) > 2*s.countResources() && s.sliceLength < maxSliceLength {
		s.sliceLength *= 4
		for _, use := range s.takeUses() {
			s.mergeUse(use)
		}
	}
	for convert := s.convertToCoarse; len(s.byKey) > activity.MaxUseCount; convert = s.convertToWildcard {
		s.convertOldestUses(convert)
		if len(s.byKey) > activity.MaxUseCount {
			s.sliceLength = min(4*s.sliceLength, maxSliceLength)
		}
	}
}

func (s *useSet) countResources() int {
	isSeen := map[useKey]bool{}
	for _, use := range s.byKey {
		isSeen[getResourceKey(use)] = true
	}
	return len(isSeen)
}

func (s *useSet) convertOldestUses(convert func(activity.Use) activity.Use) {
	s.hasDroppedUses = true
	var needed, others []activity.Use
	for _, use := range s.takeUses() {
		if s.isNeeded != nil && s.isNeeded(&use) {
			needed = append(needed, use)
		} else {
			others = append(others, use)
		}
	}
	uses := slices.Concat(others, needed)
	for index, use := range uses {
		if len(uses)-index <= activity.MaxUseCount*3/4 {
			s.mergeUse(use)
		} else if use.WriteTime != 0 || !use.HasFlag(activity.FlagLocal|activity.FlagImplied) {
			s.mergeUse(convert(use))
		}
	}
}

func (s *useSet) listUses() []activity.Use {
	s.reduceUses()
	return s.takeUses()
}

// newKeyUse returns the read or the write of a whole key.
func newKeyUse(peer, target string, flags activity.Flags, interval activity.Interval, isWrite bool) activity.Use {
	use := activity.Use{Flags: flags, Peer: peer, Target: activity.ShortenTarget(target), Fields: activity.AllFields,
		Interval: interval}
	if isWrite {
		use.WriteTime, use.WrittenFields = interval.End, activity.AllFields
	} else {
		use.ReadTime = interval.Start
	}
	return use
}

// newPortUse returns the use that connects a recorded server, which writes it, with its clients. location is an IP
// address or a host.
func newPortUse(location string, portHash uint32, interval activity.Interval, isServer bool) activity.Use {
	return newKeyUse(portsPeer, fmt.Sprintf("%s %08x", location, portHash), activity.FlagImplied, interval, isServer)
}

// addHeaderUses adds the kernel objects and the bound ports among resources.
func (s *useSet) addHeaderUses(resources []resource.Use, lifetime activity.Interval) {
	for _, listed := range resources {
		switch {
		case listed.IsGuess():
		case listed.IsKernelObject():
			target := fmt.Sprintf("object %08x", listed.GetName())
			s.addUse(newKeyUse("kernel@"+s.script.Host, target, activity.FlagLocal|activity.FlagImplied, lifetime,
				listed.IsWrite()))
		case listed.IsWrite() && listed.IsPort():
			s.addUse(newPortUse(s.script.Host, listed.GetName(), lifetime, true))
			for _, address := range s.script.HostAddresses {
				s.addUse(newPortUse(address, listed.GetName(), lifetime, true))
			}
		}
	}
}

// addLoopbackAliases repeats each use of a peer on the script's own host for the addresses by which others reach that.
func (s *useSet) addLoopbackAliases() {
	const dnsPort = "53"
	for _, use := range s.takeUses() {
		s.mergeUse(use)
		port, isLocal := strings.CutPrefix(strings.TrimSuffix(use.Peer, "@"+s.script.Host), "127.0.0.1:")
		if use.Kind != activity.KindPeer || !isLocal || port == dnsPort {
			continue
		}
		for _, text := range s.script.HostAddresses {
			if address, err := netip.ParseAddr(text); err == nil && address.IsGlobalUnicast() {
				use.Peer = net.JoinHostPort(address.Unmap().String(), port)
				s.mergeUse(use)
			}
		}
	}
}

// hashField returns the bit of activity.Use.Fields for a field, which may be empty.
func hashField(field []byte) uint32 {
	if len(field) == 0 {
		return activity.AllFields
	}
	return 1 << (xxhash.Sum64(field) % 32)
}
