package store

import (
	"sync"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// maxLeaseCount bounds the memory of the leases.
const maxLeaseCount = 1 << 20

// leaseTable has the time of the last renewal of each idle stream whose writer is alive.
type leaseTable struct {
	mutex        sync.Mutex
	renewalTimes map[object.Key]time.Time
}

// renewLeases serves MethodRenewLeases.
func (t *leaseTable) renewLeases(caller pki.Principal, payload []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.renewalTimes == nil {
		t.renewalTimes = map[object.Key]time.Time{}
	}
	for decoder, now := (object.Decoder{Buffer: payload}), time.Now(); len(decoder.Buffer) > 0; {
		switch key := decoder.GetKey(); {
		case decoder.Err != nil || key.Kind != object.KindStream || key.Validate() != nil:
			return storerpc.CodeInvalid.Errorf("the list of streams is malformed")
		case !mayAppend(caller, key, true):
			return newDenial(caller)
		case len(t.renewalTimes) >= maxLeaseCount && t.renewalTimes[key].IsZero():
			return storerpc.CodeFull.Errorf("%d streams have a lease", maxLeaseCount)
		default:
			t.renewalTimes[key] = now
		}
	}
	return nil
}

func (t *leaseTable) getCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return uint64(len(t.renewalTimes))
}

// getAge returns 0 if the stream has no lease.
func (t *leaseTable) getAge(key object.Key) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if renewalTime, exists := t.renewalTimes[key]; exists {
		return max(time.Since(renewalTime), 1)
	}
	return 0
}

// sweepLeases reports the runs of the leases that have ended as changed, so that no maintainer has to poll a sleeping script.
func (e *engine) sweepLeases() {
	var runs []string
	e.leases.mutex.Lock()
	deadline := time.Now().Add(-storerpc.LeaseDuration)
	for key, renewalTime := range e.leases.renewalTimes {
		if renewalTime.Before(deadline) {
			runs = append(runs, key.Run)
			delete(e.leases.renewalTimes, key)
		}
	}
	e.leases.mutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, run := range runs {
		e.noteRemovalLocked(run)
	}
}

// getListedAge measures the age of a stream that this process has written on the monotonic clock.
func (r *repository) getListedAge(stream *objectFile) storerpc.ListedAge {
	return storerpc.ListedAge{Age: max(time.Since(r.getModificationTime(stream)), 0), LeaseAge: r.leases.getAge(stream.key)}
}
