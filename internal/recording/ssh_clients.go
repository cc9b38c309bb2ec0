package recording

import (
	"cmp"
	"net"
	"path"
	"slices"
	"strings"
)

// An ssh process that uses a ControlMaster connects only to a Unix socket, and the master may belong to another run.
// Nothing that they exchange names the server, so it is taken from the command line.

// listSharedSSHServers returns the servers that the processes have reached through a ControlMaster.
func (m *Manifest) listSharedSSHServers() (servers []string) {
	for index := range m.Processes {
		if argv := m.Processes[index].Argv; len(argv) > 0 && path.Base(argv[0]) == "ssh" {
			server, controlPath := parseSSHCommand(argv[1:])
			if _, isConnected := slices.BinarySearch(m.Peers, controlPath); isConnected && server != "" {
				servers = append(servers, server)
			}
		}
	}
	return servers
}

// parseSSHCommand returns the HOST:PORT and the ControlPath of the arguments of ssh, each empty if they have none.
// As in ssh, the first value of an option counts, and options may follow the destination.
func parseSSHCommand(arguments []string) (server, controlPath string) {
	const lettersWithValue = "BDEFIJLOPQRSWbceilmopw"
	values, host := map[string]string{}, ""
	for index := 0; index < len(arguments); index++ {
		argument := arguments[index]
		if !strings.HasPrefix(argument, "-") && host != "" {
			break // the remote command
		} else if !strings.HasPrefix(argument, "-") {
			host = argument[strings.LastIndex(argument, "@")+1:]
			continue
		}
		offset := strings.IndexAny(argument, lettersWithValue)
		if offset < 0 {
			continue
		}
		name, value := argument[offset:offset+1], argument[offset+1:]
		if value == "" && index+1 < len(arguments) {
			index++
			value = arguments[index]
		}
		if end := strings.IndexAny(value, "= \t"); name == "o" && end > 0 {
			name, value = strings.ToLower(value[:end]), strings.Trim(value[end:], "= \t\"")
		}
		name = cmp.Or(map[string]string{"p": "port", "S": "controlpath"}[name], name)
		values[name] = cmp.Or(values[name], value)
	}
	// With -O it only controls the master.
	if host == "" || strings.Contains(host, "/") || values["O"] != "" {
		return "", values["controlpath"]
	}
	return net.JoinHostPort(cmp.Or(values["hostname"], host), cmp.Or(values["port"], "22")), values["controlpath"]
}

// matchHostName reports whether pattern is the HOST or the :PORT of peer, a result of parseSSHCommand.
func matchHostName(pattern, peer string) bool {
	host, port, err := net.SplitHostPort(peer)
	return err == nil && !strings.ContainsAny(host, "/@") && (strings.EqualFold(pattern, host) || pattern == ":"+port)
}
