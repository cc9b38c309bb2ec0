package ring

import (
	"slices"
	"sync/atomic"
)

// RequestCheckpoint makes a process serve a request at its next call: for a fork that sends the token to
// the agent or, if that is 0, for an event.CallCheckpoint. No other request may be pending.
func (r *Reader) RequestCheckpoint(processNumber uint32, token uint64) {
	r.mapping.catchFault(func() {
		atomic.StoreUint64(&r.mapping.GetHeader().CheckpointToken, token)
		atomic.StoreUint32(&r.mapping.GetHeader().CheckpointProcess, processNumber)
	})
}

// GetCheckpointRequest returns the process that has yet to take a request, or 0.
func (r *Reader) GetCheckpointRequest() (processNumber uint32) {
	r.mapping.catchFault(func() { processNumber = atomic.LoadUint32(&r.mapping.GetHeader().CheckpointProcess) })
	return processNumber
}

// WithdrawCheckpointRequest returns the process whose request it has withdrawn, or 0.
func (r *Reader) WithdrawCheckpointRequest() (processNumber uint32) {
	r.mapping.catchFault(func() { processNumber = atomic.SwapUint32(&r.mapping.GetHeader().CheckpointProcess, 0) })
	return processNumber
}

// IsCheckpointDue returns what any Reader of the ring has last passed to SetCheckpointDue.
func (r *Reader) IsCheckpointDue(processNumber uint32) (isDue bool) {
	r.mapping.catchFault(func() { isDue = slices.Contains(r.mapping.getReaderState().dueProcesses[:], processNumber) })
	return isDue
}

// SetCheckpointDue has no effect on a process that does not fit in the list.
func (r *Reader) SetCheckpointDue(processNumber uint32, isDue bool) {
	r.mapping.catchFault(func() {
		numbers := r.mapping.getReaderState().dueProcesses[:]
		if index := slices.Index(numbers, processNumber); index >= 0 && !isDue {
			numbers[index] = 0
		} else if freeIndex := slices.Index(numbers, 0); index < 0 && isDue && freeIndex >= 0 {
			numbers[freeIndex] = processNumber
		}
	})
}
