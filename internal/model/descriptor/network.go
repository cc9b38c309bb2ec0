package descriptor

import (
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// NetworkNamespace identifies the network namespace of a process or socket. The zero value is the one in which the script started.
//
// The inode of a namespace that unshare or clone creates is not recorded, so such a namespace counts as the one that its creator left.
type NetworkNamespace struct {
	// Inode is that of the namespace that setns entered.
	Inode uint32
	// IsExact is false if the namespace must also count as the script's: it was entered through /proc/PID, and so
	// may be one that unshare created, or a thread entered it without the others.
	IsExact bool
}

// ListInodes returns the one or two namespaces that n may be, in the terms of event.Script.NetworkNamespace.
func (n NetworkNamespace) ListInodes(script *event.Script) []uint32 {
	switch {
	case n.Inode == 0 || n.Inode == script.NetworkNamespace || script.NetworkNamespace == 0:
		return []uint32{script.NetworkNamespace}
	case n.IsExact:
		return []uint32{n.Inode}
	default:
		return []uint32{script.NetworkNamespace, n.Inode}
	}
}

// GetNetworkNamespace returns the namespace in which the process creates sockets.
func (t *Table) GetNetworkNamespace() NetworkNamespace { return t.network }

// applyNamespaceChange takes a setns that succeeded.
func (t *Table) applyNamespaceChange(input *event.Event) {
	var entered Description
	if known := t.Get(int(input.Arguments[0])); known != nil {
		entered = *known
	}
	isNamed := strings.Contains(entered.Path, "/netns/")
	isNetwork := isNamed || strings.HasSuffix(entered.Path, "/ns/net") || input.Arguments[1]&unix.CLONE_NEWNET != 0
	if isNetwork {
		t.network = NetworkNamespace{Inode: uint32(entered.Inode), IsExact: isNamed && input.Thread == 0}
	}
}
