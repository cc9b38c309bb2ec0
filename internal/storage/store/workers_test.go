package store

import (
	"testing"
	"time"

	"reprise/internal/storage/storerpc"
)

func TestWorkerIsListedUntilItExpiresOrStops(t *testing.T) {
	var registry workerRegistry
	startTime := time.Now()
	for _, announcement := range []string{
		`{"address": "a:1", "core_count": 8, "name": "other"}`,
		`{"address": "b:1", "core_count": 8}`,
		`{"address": "b:1", "core_count": 8, "stopping": true}`,
	} {
		if err := registry.addWorker("caller", []byte(announcement), startTime); err != nil {
			t.Fatal(err)
		}
	}
	expected := storerpc.Worker{Address: "a:1", Name: "caller", CoreCount: 8}
	expiryTime := startTime.Add(storerpc.WorkerLifetime)
	if listed := registry.listWorkers(expiryTime); len(listed) != 1 || listed[0] != expected {
		t.Errorf("the registry lists %+v, expected only %+v", listed, expected)
	}
	if listed := registry.listWorkers(expiryTime.Add(1)); len(listed) != 0 {
		t.Errorf("the registry lists %+v after their lifetime", listed)
	}
}

func FuzzAnnounceWorker(f *testing.F) {
	f.Add([]byte(`{"address": "a:1", "core_count": 8}`))
	f.Add([]byte(`{"address": "a", "core_count": -1}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var registry workerRegistry
		err := registry.addWorker("caller", payload, time.Now())
		for _, worker := range registry.listWorkers(time.Now()) {
			if err != nil || worker.CoreCount < 1 || worker.Address == "" {
				t.Errorf("the registry lists %+v after the error %v", worker, err)
			}
		}
	})
}
