// Package diskcheck decides whether a store may use its disk, which may be a backup of any age. It has no I/O and no clock.
// docs/internals/stores.md has the decision as a table.
package diskcheck

import (
	"slices"

	"reprise/internal/storage/storerpc"
)

// StaleDistance is the number of epochs that both peers are ahead of a stale disk. One of them may be further
// ahead, so a store ignores a peer only if that is more than StaleDistance behind.
const StaleDistance = 2

// Disk describes the store's own disk.
type Disk struct {
	// Epoch is 0 on a disk that was empty, until it adopts a peer's.
	Epoch uint64
	// IsRecent says that the disk entered its epoch less than StaleDistance epochs ago, and that no Decision since was Wait.
	IsRecent bool
	// IsConfirmed says that an earlier Decision of this incarnation was Use or Merge.
	IsConfirmed bool
	Histories   []uint64
	// IsHistoryShared says that both peers have had one of Histories. Until then they may have founded another at the same time.
	IsHistoryShared bool
	// Lineage has the entries of other stores' incarnations. It is empty if the disk's release saved none.
	Lineage []storerpc.LineageEntry
}

// Peer is the latest status of a peer. It is zero if the latest request failed.
type Peer struct {
	HasAnswered bool
	Epoch       uint64
	Histories   []uint64
	Lineage     []storerpc.LineageEntry
}

// Action is what a store does with its disk. None deletes data of a run.
type Action int

// The actions.
const (
	Wait       Action = iota // serve only the status
	Serve                    // answer clients, but form no quorum and copy nothing
	Use                      // replicate in both directions
	Merge                    // Use in the epoch of a peer that may lack this disk's data, so that both keep all they have
	Quarantine               // move the objects that neither peer has to the quarantine, and then enter the peers' epoch
)

// Decision is the result of Decide.
type Decision struct {
	Action Action
	// Epoch is the disk's epoch after the action.
	Epoch uint64
}

// IsConfirmed reports whether the disk takes part in replication.
func (d Decision) IsConfirmed() bool { return d.Action == Use || d.Action == Merge }

// Ignores reports whether the disk of peer may lack a tombstone that this store has forgotten.
func (d Decision) Ignores(peer Peer) bool { return peer.Epoch+StaleDistance < d.Epoch }

// Decide is called for each status of a peer.
func Decide(disk Disk, peers [2]Peer) Decision {
	answered := slices.DeleteFunc(slices.Clone(peers[:]), func(peer Peer) bool { return !peer.HasAnswered })
	mergedEpoch := disk.Epoch
	for _, peer := range answered {
		if mayLackData(peer, disk, peers) {
			mergedEpoch = max(mergedEpoch, peer.Epoch)
		}
	}
	isNear := func(peer Peer) bool { return peer.Epoch < disk.Epoch+StaleDistance }
	switch {
	case disk.Epoch == 0 && len(answered) == 2:
		return Decision{Use, max(peers[0].Epoch, peers[1].Epoch, 1)}
	case disk.Epoch == 0 && len(answered) == 1: // two empty disks stay in epoch 0, since the third may be far ahead
		return Decision{Use, answered[0].Epoch}
	case mergedEpoch > disk.Epoch:
		return Decision{Merge, mergedEpoch}
	case disk.IsConfirmed || slices.ContainsFunc(answered, isNear):
		return Decision{Use, disk.Epoch}
	case len(answered) == 2:
		return Decision{Quarantine, min(peers[0].Epoch, peers[1].Epoch)}
	case len(answered) == 0 && disk.IsRecent:
		return Decision{Serve, disk.Epoch}
	default:
		return Decision{Wait, disk.Epoch}
	}
}

// mayLackData reports whether the epoch of peer, which is one of peers, is no proof that it has had the data of disk.
func mayLackData(peer Peer, disk Disk, peers [2]Peer) bool {
	switch {
	case disk.IsForeign(peer.Histories):
		return true
	case disk.IsHistoryShared && peers[0].HasAnswered && peers[1].HasAnswered &&
		!disk.sharesHistory(peers[0].Histories) && !disk.sharesHistory(peers[1].Histories):
		return true // the peers have only adopted the epoch of a disk that is gone
	case disk.IsConfirmed:
		return peer.Epoch > disk.Epoch+StaleDistance // two old disks are a quorum, and may have saved new data
	default:
		isStale := min(peers[0].Epoch, peers[1].Epoch) >= disk.Epoch+StaleDistance
		return isStale && isForked(disk.Lineage, MergeLineages(peers[0].Lineage, peers[1].Lineage))
	}
}

// IsForeign reports whether the epochs of a peer with the given histories count from another start than those of d.
func (d Disk) IsForeign(histories []uint64) bool {
	return d.IsHistoryShared && len(histories) > 0 && !d.sharesHistory(histories)
}

func (d Disk) sharesHistory(histories []uint64) bool {
	return slices.ContainsFunc(histories, func(history uint64) bool { return slices.Contains(d.Histories, history) })
}
