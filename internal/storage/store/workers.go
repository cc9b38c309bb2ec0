package store

import (
	"encoding/json"
	"maps"
	"net"
	"sync"
	"time"

	"reprise/internal/storage/storerpc"
)

const (
	maxWorkerCount      = 4096
	maxAnnouncementSize = 1024
)

// workerRegistry has the workers that have announced themselves within storerpc.WorkerLifetime.
type workerRegistry struct {
	mutex   sync.Mutex
	workers map[string]announcedWorker // by address
}

type announcedWorker struct {
	storerpc.Worker
	expiryTime time.Time
}

func (r *workerRegistry) removeExpiredLocked(now time.Time) {
	maps.DeleteFunc(r.workers, func(_ string, worker announcedWorker) bool { return now.After(worker.expiryTime) })
}

// addWorker serves storerpc.MethodAnnounceWorker.
func (r *workerRegistry) addWorker(callerName string, payload []byte, now time.Time) error {
	var worker storerpc.Worker
	if len(payload) > maxAnnouncementSize {
		return storerpc.CodeInvalid.Errorf("announcement has %d bytes, the limit is %d", len(payload), maxAnnouncementSize)
	} else if err := json.Unmarshal(payload, &worker); err != nil {
		return storerpc.CodeInvalid.Errorf("malformed announcement: %v", err)
	} else if _, _, err := net.SplitHostPort(worker.Address); err != nil || worker.CoreCount < 1 {
		return storerpc.CodeInvalid.Errorf("announcement has the address %q and %d cores", worker.Address, worker.CoreCount)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if delete(r.workers, worker.Address); worker.IsStopping {
		return nil
	}
	if len(r.workers) >= maxWorkerCount {
		if r.removeExpiredLocked(now); len(r.workers) >= maxWorkerCount {
			return storerpc.CodeInvalid.Errorf("the store already lists %d workers", maxWorkerCount)
		}
	}
	if r.workers == nil {
		r.workers = map[string]announcedWorker{}
	}
	worker.Name = callerName
	r.workers[worker.Address] = announcedWorker{worker, now.Add(storerpc.WorkerLifetime)}
	return nil
}

func (r *workerRegistry) listWorkers(now time.Time) (workers []storerpc.Worker) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpiredLocked(now)
	for _, worker := range r.workers {
		workers = append(workers, worker.Worker)
	}
	return workers
}

func (r *workerRegistry) serveRequest(callerName string, request *storerpc.Request,
	response *storerpc.Response) (err error) {
	if request.Method == storerpc.MethodAnnounceWorker {
		return r.addWorker(callerName, joinParts(request.Payload), time.Now())
	}
	response.Payload, err = json.Marshal(r.listWorkers(time.Now()))
	return err
}
