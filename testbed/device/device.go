// Package device simulates the management agent of a network device. Its line
// protocol is deliberately one that the product has no decoder for:
//
//	set NAME VALUE   ok REVISION
//	show NAME        value VALUE, or unset
//	counters         counters rx=N tx=N errors=N (random)
//
// Any other line is answered with "error TEXT". A device that has a store also
// writes each setting to the key device:NAME there before it replies, which links
// two scripts through two hidden components.
package device

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"time"

	"github.com/tidwall/redcon"

	"reprise/testbed/stub"
)

const storeTimeout = 5 * time.Second

// device is guarded by the stub server's effect lock.
type device struct {
	storeAddress string
	settings     map[string]string
	revision     int
}

// Start starts a device with no settings. storeAddress is the HOST:PORT of a
// server that speaks the Redis protocol, or empty.
func Start(config stub.Config, storeAddress string) (*stub.Server, error) {
	state := &device{storeAddress: storeAddress, settings: map[string]string{}}
	return stub.Start(config, state.serveClient)
}

func (d *device) serveClient(session *stub.Session) {
	for lines := bufio.NewScanner(session.Connection); lines.Scan(); {
		words := bytes.Fields(lines.Bytes())
		if len(words) == 0 {
			continue
		}
		var reply string
		if !session.Apply(words, func() { reply = d.executeCommand(session, words) }) {
			return
		}
		if _, err := fmt.Fprintln(session.Connection, reply); err != nil {
			return
		}
	}
}

func (d *device) executeCommand(session *stub.Session, words [][]byte) string {
	switch command := string(words[0]); {
	case command == "set" && len(words) == 3:
		name, value := string(words[1]), string(words[2])
		if err := d.publishSetting(name, value); err != nil {
			return fmt.Sprintf("error store: %v", err)
		}
		d.settings[name] = value
		d.revision++
		return fmt.Sprintf("ok %d", d.revision)
	case command == "show" && len(words) == 2:
		if value, isSet := d.settings[string(words[1])]; isSet {
			return "value " + value
		}
		return "unset"
	case command == "counters" && len(words) == 1:
		return fmt.Sprintf("counters rx=%d tx=%d errors=%d", session.Random.Uint32(), session.Random.Uint32(), session.Random.IntN(10))
	default:
		return fmt.Sprintf("error unknown command %q with %d arguments", command, len(words)-1)
	}
}

func (d *device) publishSetting(name, value string) error {
	if d.storeAddress == "" {
		return nil
	}
	connection, err := net.DialTimeout("tcp", d.storeAddress, storeTimeout)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(storeTimeout)); err != nil {
		return err
	}
	if _, err := connection.Write(redcon.AppendAny(nil, []string{"SET", "device:" + name, value})); err != nil {
		return err
	}
	reply, err := bufio.NewReader(connection).ReadString('\n')
	if err == nil && reply != "+OK\r\n" {
		return fmt.Errorf("SET returned %q, expected +OK", reply)
	}
	return err
}
