package services

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"time"

	"reprise/testbed/device"
	"reprise/testbed/kvstore"
	"reprise/testbed/stub"
)

const requestDelay = time.Millisecond

func startStore(_ context.Context, set *Set) error {
	store, err := kvstore.Start(stub.Config{Seed: 1, MaxDelay: requestDelay})
	if err != nil {
		return err
	}
	set.addStopFunction(store.Close)
	set.setVariable("STORE", store.GetAddress())
	return set.startDevice("DEVICE", stub.Config{Seed: 2, MaxDelay: requestDelay}, store.GetAddress())
}

func startFaultyDevices(_ context.Context, set *Set) error {
	for variable, config := range map[string]stub.Config{
		"LATE_DEVICE":   {Seed: 3, LateRate: 0.2, LateDelay: 400 * time.Millisecond},
		"FLAKY_DEVICE":  {Seed: 4, LateRate: 0.2, LateDelay: 100 * time.Millisecond, ResetRate: 0.2},
		"RESET_DEVICE":  {Seed: 5, ResetRate: 1},
		"SILENT_DEVICE": {Seed: 6, LateRate: 1, LateDelay: 2 * time.Minute},
	} {
		if err := set.startDevice(variable, config, ""); err != nil {
			return err
		}
	}
	port, err := set.reservePort(false)
	set.setVariable("REFUSED_ADDRESS", "127.0.0.1:"+port)
	return err
}

func (s *Set) startDevice(variable string, config stub.Config, storeAddress string) error {
	server, err := device.Start(config, storeAddress)
	if err != nil {
		return err
	}
	s.addStopFunction(server.Close)
	s.setVariable(variable, server.GetAddress())
	return nil
}

// startHTTPS serves a JSON object with a random token for every path.
func startHTTPS(_ context.Context, set *Set) error {
	directory, err := set.createDirectory(HTTPS)
	if err != nil {
		return err
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		byteCount, _ := io.Copy(io.Discard, request.Body)
		_ = json.NewEncoder(response).Encode(map[string]any{"path": request.URL.Path, "received": byteCount, "token": rand.Text()})
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // Some scripts abandon a handshake.
	server.StartTLS()
	set.addStopFunction(func() error { server.Close(); return nil })
	certificatePath := filepath.Join(directory, "ca.pem")
	set.setVariable("HTTPS_URL", server.URL)
	set.setVariable("HTTPS_CA", certificatePath)
	return os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
}
