package diskcheck

import (
	"testing"

	"reprise/internal/storage/storerpc"
)

var (
	ownHistories, otherHistories = []uint64{1}, []uint64{2}
	earlyLineage                 = []storerpc.LineageEntry{{StoreName: "second", Incarnation: 7, Sequence: 10}}
	lateLineage                  = []storerpc.LineageEntry{{StoreName: "second", Incarnation: 7, Sequence: 20}}
)

func TestDecisionTable(t *testing.T) {
	newDisk := func(change func(*Disk)) Disk {
		disk := Disk{Epoch: 5, Histories: ownHistories, IsHistoryShared: true, Lineage: earlyLineage}
		change(&disk)
		return disk
	}
	plain := newDisk(func(*Disk) {})
	newPeer := func(epoch uint64) Peer { return Peer{true, epoch, ownHistories, earlyLineage} }
	empty, ahead := Peer{HasAnswered: true}, [2]Peer{newPeer(7), newPeer(8)}
	for name, test := range map[string]struct {
		disk     Disk
		peers    [2]Peer
		expected Decision
	}{
		"three empty disks":     {Disk{}, [2]Peer{empty, empty}, Decision{Use, 1}},
		"two empty disks":       {Disk{}, [2]Peer{empty}, Decision{Use, 0}},
		"one empty disk":        {Disk{}, [2]Peer{newPeer(9)}, Decision{Use, 9}},
		"rebuilt group":         {plain, [2]Peer{{true, 9, otherHistories, nil}}, Decision{Merge, 9}},
		"peers without history": {plain, [2]Peer{{true, 9, nil, nil}, {true, 9, nil, nil}}, Decision{Merge, 9}},
		"two old disks":         {newDisk(func(d *Disk) { d.IsConfirmed = true }), [2]Peer{newPeer(5), newPeer(8)}, Decision{Merge, 8}},
		"fork":                  {newDisk(func(d *Disk) { d.Lineage = lateLineage }), ahead, Decision{Merge, 8}},
		"restart":               {plain, [2]Peer{newPeer(6)}, Decision{Use, 5}},
		"old backup":            {plain, ahead, Decision{Quarantine, 7}},
		"no lineage":            {newDisk(func(d *Disk) { d.Lineage = nil }), ahead, Decision{Quarantine, 7}},
		"recent and alone":      {newDisk(func(d *Disk) { d.IsRecent = true }), [2]Peer{}, Decision{Serve, 5}},
		"old and alone":         {plain, [2]Peer{}, Decision{Wait, 5}},
		"one peer is far ahead": {newDisk(func(d *Disk) { d.IsRecent = true }), [2]Peer{newPeer(7)}, Decision{Wait, 5}},
	} {
		if actual := Decide(test.disk, test.peers); actual != test.expected {
			t.Errorf("%s: the decision is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func enumerateStates() (disks []Disk, peers []Peer) {
	peers = []Peer{{}}
	for epoch := range uint64(7) {
		for _, histories := range [][]uint64{nil, ownHistories, otherHistories} {
			for _, lineage := range [][]storerpc.LineageEntry{nil, earlyLineage, lateLineage} {
				peers = append(peers, Peer{true, epoch, histories, lineage})
				for flags := range 8 {
					disks = append(disks, Disk{epoch, flags&1 != 0, flags&2 != 0, histories, flags&4 != 0, lineage})
				}
			}
		}
	}
	return disks, peers
}

func TestInvariantsHoldInEveryState(t *testing.T) {
	disks, peers := enumerateStates()
	for _, disk := range disks {
		for index, first := range peers {
			for _, second := range peers[index:] {
				if violation := findViolation(disk, first, second); violation != "" {
					t.Fatalf("with the disk %+v and the peers %+v and %+v, %s", disk, first, second, violation)
				}
			}
		}
	}
}

func findViolation(disk Disk, first, second Peer) string {
	decision := Decide(disk, [2]Peer{first, second})
	next := disk
	next.Epoch = decision.Epoch
	isStale := disk.Epoch > 0 && !disk.IsConfirmed && min(first.Epoch, second.Epoch) >= disk.Epoch+StaleDistance
	switch {
	case decision != Decide(disk, [2]Peer{second, first}):
		return "the order of the peers changes the decision"
	case decision.Epoch < disk.Epoch:
		return "the epoch decreases"
	case disk.IsConfirmed && !decision.IsConfirmed():
		return "a disk that may have confirmed writes is withdrawn"
	case !disk.IsConfirmed && decision.IsConfirmed() && !first.HasAnswered && !second.HasAnswered:
		return "the disk confirms itself"
	case isStale && decision.Action != Quarantine && decision.Action != Merge, !isStale && decision.Action == Quarantine:
		return "the action does not match the distance of the epochs"
	case decision.Action == Quarantine && !Decide(next, [2]Peer{first, second}).IsConfirmed():
		return "the disk is unusable after its quarantine"
	}
	return ""
}
