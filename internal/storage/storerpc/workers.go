package storerpc

import "time"

// The methods of the registry of workers. Each store keeps it in memory, since workers repeat their announcements.
// Release 0.4.0 refuses both.
const (
	// MethodAnnounceWorker lists the JSON Worker in Payload for WorkerLifetime.
	MethodAnnounceWorker Method = iota + 64
	// MethodListWorkers returns a JSON list of Worker.
	MethodListWorkers
)

const (
	// WorkerAnnouncementInterval is the time between two announcements of a worker.
	WorkerAnnouncementInterval = 3 * time.Second
	// WorkerLifetime is how long a store lists a worker after its last announcement.
	WorkerLifetime = 4 * WorkerAnnouncementInterval
)

// Worker describes a running `reprise worker`.
type Worker struct {
	// Address is the HOST:PORT that identifies it, since workers may share a certificate.
	Address string `json:"address"`
	// Name is that of its certificate. The store sets it.
	Name      string `json:"name"`
	CoreCount int    `json:"core_count"`
	// Build is its version.GetVersion.
	Build string `json:"build"`
	// CheckpointVersion is its replay.GetCheckpointVersion.
	CheckpointVersion string `json:"checkpoint_version,omitempty"`
	// IsTrailing says that it takes a share of the long scripts.
	IsTrailing bool `json:"trailing,omitempty"`
	// IsStopping removes it from the list at once.
	IsStopping bool `json:"stopping,omitempty"`
}
