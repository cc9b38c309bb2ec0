package pki

// A node takes up a new identity file without a restart, during which its host would refuse scripts.

import (
	"os"
	"time"
)

const reloadInterval = time.Second

// reloadFile ignores a file that is incomplete, as while it is being copied, or that is another holder's.
func (i *Identity) reloadFile() {
	i.reloadMutex.Lock()
	defer i.reloadMutex.Unlock()
	encoded, err := os.ReadFile(i.path)
	if err != nil || string(encoded) == i.credentials.Load().encoded {
		return
	}
	next, err := ParseIdentity(encoded)
	if err == nil && next.Name == i.Name && next.Role == i.Role && next.GetFleetID() == i.GetFleetID() {
		i.credentials.Store(next.credentials.Load())
	}
}

func (i *Identity) claimReload() bool {
	last := i.reloadTime.Load()
	return i.path != "" && time.Since(*last) > reloadInterval && i.reloadTime.CompareAndSwap(last, new(time.Now()))
}

func (i *Identity) loadCredentials() *credentials {
	if i.claimReload() {
		i.reloadFile()
	}
	return i.credentials.Load()
}

// GetCurrentPrincipal describes the certificate that new connections present. It never waits for the disk.
func (i *Identity) GetCurrentPrincipal() *Principal {
	if i.claimReload() {
		go i.reloadFile()
	}
	return &i.credentials.Load().principal
}
