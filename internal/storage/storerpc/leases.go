package storerpc

// The methods for the leases of hosts. Package lease defines their JSON payloads. Release 0.4.0 refuses them.
const (
	// MethodRenewLease applies an agent's renewal. It fails with CodeConflict if another agent holds the lease.
	MethodRenewLease Method = iota + 40
	// MethodListLeases returns the leases that are not renewed, and those with the IDs in Payload.
	MethodListLeases
	// MethodRetireLeases ends the leases in Payload, whose host will not return. Release 0.5.0 refuses it.
	MethodRetireLeases
)
