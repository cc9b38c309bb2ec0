package ssh_test

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"golang.org/x/crypto/ssh"

	"reprise/internal/analysis/traffic"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/testbed/stub"
)

// startJumpHost connects each forwarded channel to routerPort, whatever its target.
func startJumpHost(t *testing.T, routerPort string) (port string) {
	hostKey, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	options := &ssh.ServerConfig{NoClientAuth: true}
	options.AddHostKey(hostKey)
	server, err := stub.Start(stub.Config{}, func(session *stub.Session) {
		_, openings, requests, err := ssh.NewServerConn(session.Connection, options)
		if err != nil {
			return
		}
		go ssh.DiscardRequests(requests)
		for opening := range openings {
			go forwardChannel(opening, routerPort)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	_, port, _ = net.SplitHostPort(server.GetAddress())
	return port
}

func forwardChannel(opening ssh.NewChannel, port string) {
	channel, requests, err := opening.Accept()
	if err != nil {
		return
	}
	defer channel.Close()
	go ssh.DiscardRequests(requests)
	target, err := net.Dial("tcp", "127.0.0.1:"+port)
	if err != nil {
		return
	}
	go func() {
		defer target.Close()
		_, _ = io.Copy(target, channel)
	}()
	_, _ = io.Copy(channel, target)
}

// addArguments sets the Argv of each process, which a shimtest.Log lacks.
func addArguments(log *shimtest.Log) {
	processes := log.ListProcesses()
	for index := 1; index < len(processes); index++ {
		processes[index].Argv = processes[processes[index].Parent].Argv
		for _, current := range log.Events[index] {
			var arguments []string
			for role, content := range current.Buffers.All() {
				if role == event.RoleArgument {
					arguments = append(arguments, string(content))
					processes[index].Argv = arguments
				}
			}
		}
	}
}

func TestSessionsThroughAJumpHostAreDecrypted(t *testing.T) {
	t.Parallel()
	port := startJumpHost(t, startRouter(t))
	const setup = `printf '%s\n' 'Host bastion' 'HostName 127.0.0.1' "Port $port" 'Host *' 'StrictHostKeyChecking no' \
		'UserKnownHostsFile /dev/null' 'IdentityAgent none' 'IdentityFile none' >$2/config; `
	runOpenSSH := func(options string) string {
		return setup + "for i in 1 2; do command ssh -F $2/config " + options + " edge.invalid show running-config interface Gi0/$i; done"
	}
	const stopMaster = "; command ssh -F none -S $2/socket -O exit edge.invalid"
	for name, test := range map[string]struct{ script, relay string }{
		"ProxyJump":      {runOpenSSH("-J bastion"), "bastion"},
		"ProxyCommand":   {runOpenSSH(`-o "ProxyCommand=ssh -F $2/config operator@bastion -W %h:%p"`), "bastion"},
		"ControlPersist": {runOpenSSH("-J bastion -o ControlMaster=auto -o ControlPersist=60 -S $2/socket") + stopMaster, "bastion"},
		"paramiko":       {"client paramiko_jump", "127.0.0.1:" + port},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := recordScript(t, test.script, port, isNotRandom)
			addArguments(log)
			resolver := traffic.NewResolver(access.NewSource(log), nil)
			var actual, expected []string
			for index := range log.ListProcesses() {
				err := resolver.ReadRequests(t.Context(), index, traffic.Handler{OnRequest: func(request *traffic.Request) {
					if request.Connection.IsSSH {
						actual = append(actual, request.Connection.Channel.Name+" "+request.GetSummary())
					}
				}})
				if err != nil {
					t.Fatal(err)
				}
			}
			for _, number := range []int{1, 2} {
				const format = "edge.invalid:22@%s show running-config interface Gi0/%d -> interface GigabitEthernet0/%[2]d"
				expected = append(expected, fmt.Sprintf(format, test.relay, number))
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("decoded %q, expected %q", actual, expected)
			}
		})
	}
}
