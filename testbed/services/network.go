package services

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strings"
)

//go:embed router_cli.sh
var routerScript []byte

// startSSH admits only the current user, with a new key, and only to routerScript.
func startSSH(ctx context.Context, set *Set) error {
	account, err := user.Current()
	if err != nil {
		return err
	}
	directory, err := set.createDirectory(SSH)
	if err != nil {
		return err
	}
	if os.Geteuid() == 0 { // As root, sshd needs its privilege separation directory.
		if err := os.MkdirAll("/run/sshd", 0o755); err != nil {
			return err
		}
	}
	sshd := daemon{directory: directory, getCommands: func(port string) (server, probe []string) {
		server = []string{"/usr/sbin/sshd", "-D", "-e", "-f", "/dev/null", "-h", directory + "/host_key"}
		for _, option := range []string{
			"ListenAddress 127.0.0.1:" + port, "PidFile none", "MaxStartups 1000", "StrictModes no",
			"AllowUsers " + account.Username, "AuthenticationMethods publickey", "DisableForwarding yes",
			"AuthorizedKeysFile " + directory + "/client_key.pub", "PermitUserRC no", "PrintMotd no", "PrintLastLog no",
			"SetEnv HOME=" + directory, "ForceCommand /bin/bash " + directory + "/router_cli.sh",
		} {
			server = append(server, "-o", option)
		}
		return server, []string{"ssh-keyscan", "-t", "ed25519", "-p", port, "127.0.0.1"}
	}}
	for _, name := range []string{"host_key", "client_key"} {
		if err := sshd.runCommand(ctx, "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", "", "-f", name); err != nil {
			return err
		}
	}
	if err := os.WriteFile(filepath.Join(directory, "router_cli.sh"), routerScript, 0o600); err != nil {
		return err
	}
	hostKey, err := os.ReadFile(filepath.Join(directory, "host_key.pub"))
	if err != nil {
		return err
	}
	port, err := set.startDaemon(ctx, sshd)
	if err != nil {
		return err
	}
	knownHostsPath := filepath.Join(directory, "known_hosts")
	set.setVariable("SSH_PORT", port)
	set.setVariable("SSH_USER", account.Username)
	set.setVariable("SSH_KEY", filepath.Join(directory, "client_key"))
	set.setVariable("SSH_KNOWN_HOSTS", knownHostsPath)
	return os.WriteFile(knownHostsPath, fmt.Appendf(nil, "[127.0.0.1]:%s %s\n", port, strings.TrimSpace(string(hostKey))), 0o600)
}

func startSNMP(ctx context.Context, set *Set) error {
	directory, err := set.createDirectory(SNMP)
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, "agent.conf"), []byte("rocommunity public 127.0.0.1\n"), 0o600); err != nil {
		return err
	}
	port, err := set.startDaemon(ctx, daemon{directory: directory, getCommands: func(port string) (server, probe []string) {
		const uptimeOID = "1.3.6.1.2.1.1.3.0"
		return []string{"/usr/sbin/snmpd", "-f", "-r", "-Lo", "-C", "-c", "agent.conf", "-I", "-smux", "udp:127.0.0.1:" + port},
			[]string{"snmpget", "-v2c", "-c", "public", "-t", "0.2", "-r", "0", "127.0.0.1:" + port, uptimeOID}
	}})
	set.setVariable("SNMP_AGENT", "127.0.0.1:"+port)
	return err
}

// startDNS starts a dnsmasq that has no upstream server, so no query leaves the host.
func startDNS(ctx context.Context, set *Set) error {
	directory, err := set.createDirectory(DNS)
	if err != nil {
		return err
	}
	port, err := set.startDaemon(ctx, daemon{directory: directory, getCommands: func(port string) (server, probe []string) {
		server = []string{
			"/usr/sbin/dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
			"--bind-interfaces", "--listen-address=127.0.0.1", "--port=" + port, "--local=/test/",
		}
		for index := 1; index <= 8; index++ {
			server = append(server, fmt.Sprintf("--host-record=router%d.fleet.test,127.0.1.%d", index, index))
		}
		return server, []string{"bash", "-c", ": </dev/tcp/127.0.0.1/" + port}
	}})
	set.setVariable("DNS_PORT", port)
	return err
}
