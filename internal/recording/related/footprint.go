// Package related defines the one relation between runs: two are related if they were active at the same time and used the same
// peer, file or bound address. Retention keeps the runs that are related to a failure.
//
// An Entry says what a run or a start used and when. An Index finds entries by time, a Query selects those that share a key
// with its Footprint, and a Ranking orders them.
// A new kind of key, such as the hash of a database key, needs a change only in Footprint and in the encoding of an Entry.
package related

import (
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
	"unique"

	"reprise/internal/model/resource"
	"reprise/internal/recording"
)

const (
	dnsPort = 53
	// localKeyPrefix and a port are the key of a service on the default loopback address.
	localKeyPrefix = "127.0.0.1:"
	// weakKey is shared by the entries that match only through a parent directory, a socket's file name or a host. They rank after the others.
	weakKey = "weak"
	// guessKey is shared by those that only resource.Set.MayConflict matches. They rank last, and so displace no other.
	guessKey = "guess"
)

// systemSockets are the prefixes of sockets that libc and logging use, whatever a script does.
var systemSockets = []string{"/dev/log", "/var/run/nscd/", "/run/nscd/", "/run/systemd/", "/var/lib/sss/"}

// Footprint is the set of peers, files and bound addresses that a run or a start has used.
type Footprint struct {
	peerKeys  map[string]bool
	resources resource.Set
	// identity is equal only for equal footprints.
	identity unique.Handle[string]
}

// NewFootprint returns the footprint of summary.
func NewFootprint(summary *recording.Summary) Footprint {
	peerKeys := map[string]bool{}
	for _, peer := range summary.Peers {
		peerKeys[getPeerKey(peer)], peerKeys[getSocketNameKey(peer)] = true, true
	}
	delete(peerKeys, "")
	uses := listUses(summary)
	return Footprint{peerKeys, resource.NewSet(uses), unique.Make(fmt.Sprintf("%q %d", summary.Peers, uses))}
}

// NewUnknownFootprint returns a footprint that shares a key with every summary that has any.
func NewUnknownFootprint() Footprint {
	return Footprint{resources: resource.NewSet([]resource.Use{resource.Unknown}), identity: unique.Make("unknown")}
}

// getPeerKey returns what two runs must have in common to share a peer, or "" if it does not count. A device
// is one peer on all its ports, but a port of the loopback interface is a service of its own.
func getPeerKey(peer string) string {
	address, err := netip.ParseAddrPort(peer)
	isPrefix := func(prefix string) bool { return strings.HasPrefix(peer, prefix) }
	switch {
	case err != nil && slices.ContainsFunc(systemSockets, isPrefix), address.Port() == dnsPort:
		return ""
	case err != nil:
		return peer
	case resource.IsLocalHost(address.Addr()):
		return fmt.Sprint(localKeyPrefix, address.Port())
	case address.Addr().Unmap().IsLoopback():
		return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()).String()
	default:
		return address.Addr().Unmap().String()
	}
}

// getSocketNameKey returns a key that all paths of one Unix socket have in common, or "" for another peer.
func getSocketNameKey(peer string) string {
	if _, err := netip.ParseAddrPort(peer); err == nil || strings.HasPrefix(peer, "@") || getPeerKey(peer) == "" {
		return ""
	}
	return "*/" + path.Base(peer)
}

// listUses returns the resources of a run, with the bound addresses that its peers stand for.
func listUses(summary *recording.Summary) []resource.Use {
	uses := resource.ResolveRelativePaths(summary.Resources)
	for _, peer := range summary.Peers {
		if use, isCounted := resource.NewPeerUse(peer); isCounted {
			uses = append(uses, use)
		}
		if endpoint, err := netip.ParseAddrPort(peer); err == nil {
			uses = append(uses, resource.NewEndpointUse(endpoint, false))
		}
	}
	return uses
}

// summaryKeys is what a Footprint is compared with.
type summaryKeys struct {
	peerKeys, socketNameKeys []string
	uses                     []resource.Use
	// useKeys has the key of each of uses.
	useKeys []string
}

func newSummaryKeys(summary *recording.Summary) *summaryKeys {
	keys := &summaryKeys{uses: listUses(summary)}
	for _, peer := range summary.Peers {
		keys.peerKeys = append(keys.peerKeys, getPeerKey(peer))
		if key := getSocketNameKey(peer); key != "" {
			keys.socketNameKeys = append(keys.socketNameKeys, key)
		}
	}
	for _, use := range keys.uses {
		keys.useKeys = append(keys.useKeys, strconv.FormatUint(uint64(use.GetName()), 10))
	}
	return keys
}

// ListSharedKeys returns a key for each peer and resource through which the scripts of summary may have raced
// with those of f.
func (f Footprint) ListSharedKeys(summary *recording.Summary) []string {
	return f.selectSharedKeys(newSummaryKeys(summary))
}

func (f Footprint) selectSharedKeys(other *summaryKeys) (keys []string) {
	hasPeerKey := func(key string) bool { return f.peerKeys[key] }
	for _, key := range other.peerKeys {
		if hasPeerKey(key) {
			keys = append(keys, key)
		}
	}
	for index, use := range other.uses {
		if f.resources.Conflicts(use) {
			keys = append(keys, other.useKeys[index])
		}
	}
	if len(keys) > 0 {
		return keys
	}
	if slices.ContainsFunc(other.uses, f.resources.ConflictsThroughParent) ||
		slices.ContainsFunc(other.socketNameKeys, hasPeerKey) {
		return []string{weakKey}
	}
	if slices.ContainsFunc(other.uses, f.resources.MayConflict) {
		return []string{guessKey}
	}
	return keys
}
