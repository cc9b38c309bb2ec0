package replay

import (
	"slices"

	"reprise/internal/analysis/causal"
)

// openWrite is a write to a standard stream that has been entered and has not returned. Its Entry opens
// gates, so it takes its turn in the merged output there, and the later writes of other scripts wait for its content.
type openWrite struct {
	script  *scriptOutput
	id      causal.AccessID
	arrival uint64
}

// OpenWriteNotice says that a write has been entered, or with IsCancelled that it has no output.
type OpenWriteNotice struct {
	Script, Process, Access uint32
	IsCancelled             bool
}

// writeEntryOutcome is that of the Entry of a write, and failedWriteOutcome that of an Exit without output.
var writeEntryOutcome, failedWriteOutcome = &outcome{}, &outcome{}

func (o *scriptOutput) beginWrite(id causal.AccessID) {
	if o.options.WriteOutput == nil && o.options.ForwardOutput == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.addOpenWrite(id)
	o.forwardOpenWrite(id, false)
}

func (o *scriptOutput) addOpenWrite(id causal.AccessID) {
	o.arrivalCount++
	o.openWrites = append(o.openWrites, openWrite{o, id, o.arrivalCount})
}

func (o *scriptOutput) forwardOpenWrite(id causal.AccessID, isCancelled bool) {
	if forward := o.options.ForwardOpenWrite; forward != nil {
		forward(OpenWriteNotice{uint32(o.scriptIndex), uint32(id.Process), uint32(id.Number), isCancelled})
	}
}

// cancelWrites removes an open write, or all those of id.Process if id.Number is 0.
func (o *scriptOutput) cancelWrites(id causal.AccessID) error {
	o.mutex.Lock()
	o.openWrites = slices.DeleteFunc(o.openWrites, func(write openWrite) bool {
		isCancelled := write.id == id || id.Number == 0 && write.id.Process == id.Process
		if isCancelled {
			o.forwardOpenWrite(write.id, true)
		}
		return isCancelled
	})
	o.mutex.Unlock()
	return o.flush()
}

// abandonWrites says that the open writes of the process never return.
func (p *process) abandonWrites() {
	_ = p.output.cancelWrites(causal.AccessID{Process: p.index}) // Session.Close returns the error
}

// removeProcesses also removes their open writes. It requires the mutex, or that no process runs.
func (o *scriptOutput) removeProcesses() {
	o.processes, o.openWrites = nil, slices.DeleteFunc(o.openWrites, func(write openWrite) bool { return write.script == o })
}

// takeArrival closes the open write id and returns its arrival, or else returns the next.
func (m *outputMerger) takeArrival(id causal.AccessID) uint64 {
	index := slices.IndexFunc(m.openWrites, func(write openWrite) bool { return write.id == id })
	if index < 0 {
		m.arrivalCount++
		return m.arrivalCount
	}
	arrival := m.openWrites[index].arrival
	copy(m.openWrites[1:], m.openWrites[:index]) // an OutputQueue may have thousands of later ones
	m.openWrites = m.openWrites[1:]
	return arrival
}

// followsOpenWrite reports whether the first pending chunk has to wait for a write of another script.
func (o *scriptOutput) followsOpenWrite() bool {
	for _, write := range o.openWrites {
		if write.arrival > o.pending[0].arrival {
			break
		} else if write.script != o {
			return true
		}
	}
	return false
}
