// Package router simulates a switch with an IOS-style command line and NETCONF, behind a real SSH server or
// on plain TCP with telnet options. It stores lines under interfaces, starts with the trunk Gi0/9, and admits any user with any password.
//
// Its order log has the arguments LINE, ACCESS and KEY for each command that is not blank. ACCESS is "read",
// "write" or empty, and KEY is an interface. "ping barrier" returns once a second client has sent it.
package router

import (
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"golang.org/x/crypto/ssh"

	"reprise/testbed/stub"
)

// router is guarded by the stub server's effect lock.
type router struct {
	// interfaces maps the name of an interface and of a setting to its value.
	interfaces map[string]map[string]string
	barrier    chan struct{}
	// datastoreMutex also guards datastores, which the end of a session changes.
	datastoreMutex sync.Mutex
	datastores     datastores
}

func newRouter() *router {
	return &router{interfaces: map[string]map[string]string{"GigabitEthernet0/9": {"switchport trunk allowed vlan": "1"}}, barrier: make(chan struct{})}
}

// client is one connection, whose channels share a stub.Session.
type client struct {
	*router
	mutex   sync.Mutex
	session *stub.Session
}

func (c *client) applyCommand(line, access, key string, effect func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.Apply([][]byte{[]byte(line), []byte(access), []byte(key)}, effect)
}

// StartTelnet starts a router that serves its command line on plain TCP.
func StartTelnet(config stub.Config) (*stub.Server, error) {
	state := newRouter()
	return stub.Start(config, func(session *stub.Session) {
		const willEcho = "\xff\xfb\x01"
		(&client{router: state, session: session}).serveShell(session.Connection, willEcho+"\r\nUser Access Verification\r\n\r\n", "Username: ", "Password: ")
	})
}

// StartSSH starts a router that also accepts the algorithms of old devices.
func StartSSH(config stub.Config) (*stub.Server, error) {
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	hostKey, err := ssh.NewSignerFromKey(privateKey)
	if err != nil {
		return nil, err
	}
	current, old := ssh.SupportedAlgorithms(), ssh.InsecureAlgorithms()
	options := &ssh.ServerConfig{
		Config:       ssh.Config{Ciphers: slices.Concat(current.Ciphers, old.Ciphers), KeyExchanges: slices.Concat(current.KeyExchanges, old.KeyExchanges)},
		NoClientAuth: true, PasswordCallback: func(ssh.ConnMetadata, []byte) (*ssh.Permissions, error) { return &ssh.Permissions{}, nil },
	}
	options.AddHostKey(hostKey)
	state := newRouter()
	return stub.Start(config, func(session *stub.Session) { (&client{router: state, session: session}).serveSSH(options) })
}

func (c *client) serveSSH(options *ssh.ServerConfig) {
	_, openings, requests, err := ssh.NewServerConn(c.session.Connection, options)
	if err != nil {
		return
	}
	go ssh.DiscardRequests(requests)
	var channels sync.WaitGroup
	defer channels.Wait()
	for opening := range openings {
		if opening.ChannelType() != "session" {
			_ = opening.Reject(ssh.Prohibited, "the router forwards nothing")
		} else if channel, requests, err := opening.Accept(); err == nil {
			channels.Go(func() { c.serveChannel(channel, requests) })
		}
	}
}

func (c *client) serveChannel(channel ssh.Channel, requests <-chan *ssh.Request) {
	defer channel.Close()
	for request := range requests {
		var program struct{ Argument string }
		_ = ssh.Unmarshal(request.Payload, &program) // only exec and subsystem have an argument
		if _ = request.Reply(true, nil); !slices.Contains([]string{"shell", "exec", "subsystem"}, request.Type) {
			continue
		}
		go ssh.DiscardRequests(requests)
		switch request.Type {
		case "shell":
			c.serveShell(channel, "\r\n")
		case "exec":
			_, _ = io.WriteString(channel, c.executeStatements(program.Argument))
		default:
			c.serveNETCONF(channel)
		}
		// A client may close the channel at the end of the output, and the library then sends nothing more.
		_, _ = channel.SendRequest("exit-status", false, binary.BigEndian.AppendUint32(nil, 0))
		_ = channel.CloseWrite()
		return
	}
}
