package causal_test

import "testing"

// addDeviceSession sends pairs of a command and its output with the next prompt, 10 ms apart, and names each by its command.
func (s *scenario) addDeviceSession(name string, start int, prompt string, commandsAndOutputs ...string) {
	session := s.addClient(name, "10.0.0.1", "10.0.0.200:23")
	session.ReceivePayload(storeSocket, "\xff\xfb\x01\r\n"+prompt)
	for index := 0; index < len(commandsAndOutputs); index += 2 {
		command := commandsAndOutputs[index]
		session.addExchange(command, start+5*index, start+5*index+5, command+"\n", command+"\r\n"+commandsAndOutputs[index+1])
	}
}

func TestNoticeOfDeviceIsNoRejection(t *testing.T) {
	for _, notice := range []string{"% Not all config may be removed and may reappear", "%SPANTREE-2-BLOCK_PVID: port blocked"} {
		s := newScenario()
		s.addDeviceSession("p", 0, "sw1#", "configure terminal", "sw1(config)#", "no vlan 10", notice+"\r\nsw1(config)#")
		s.addDeviceSession("q", 100, "sw1#", "show running-config", "hostname sw1\r\nsw1#")
		s.requireEdgesInclude(t, "no vlan 10 -> show running-config write_read likely")
	}
}

func TestDeviceRequestWithoutKeyFollowsWrite(t *testing.T) {
	for command, output := range map[string]string{"ping 10.9.9.9": "Success rate is 100 percent", "show running-config interface Vlan10": "% Invalid input detected", "dir | include vlan": ""} {
		s := newScenario()
		s.addDeviceSession("p", 0, "sw1#", "configure terminal", "sw1(config)#", "no vlan 10", "sw1(config)#")
		s.addDeviceSession("q", 100, "sw1#", command, output+"\r\nsw1#")
		s.findEdge(t, "no vlan 10", command)
	}
}

func TestCommentOfJunosCommitIsNoOption(t *testing.T) {
	const prompt = "\r\n[edit]\r\nops@edge1# "
	s := newScenario()
	s.addDeviceSession("p", 0, "ops@edge1> ", "configure", prompt, "set system host-name core", prompt, "commit ch", prompt, "commit comment check", prompt)
	s.addDeviceSession("q", 100, "ops@edge1> ", "show configuration system", "host-name core;\r\nops@edge1> ")
	s.requireEdgesInclude(t, "commit comment check -> show configuration system write_read proven")
}

func TestRefusedLoginPrecedesLaterWrite(t *testing.T) {
	s := newScenario()
	s.addClient("p", "10.0.0.1", postgresAddress).addExchange("login", -50, -45, encodePostgresMessage("", "\x00\x03\x00\x00user\x00fleet\x00\x00"),
		encodePostgresMessage("E", "SFATAL\x00VFATAL\x00C3D000\x00Mno such database\x00\x00"))
	s.addSQLClient("q").addStatement("create", 10, "CREATE DATABASE fleet", "")
	s.findEdge(t, "login", "create")
}

func TestStreamsAndDatagramsReachOneServer(t *testing.T) {
	const address = "10.0.0.200:5300"
	s := newScenario()
	s.addClient("p", "10.0.0.1", address).addExchange("update", 0, 5, "a\n", "b\n")
	query := client{s.AddScript("q", "10.0.0.1").ConnectDatagramSocket(storeSocket, "10.0.0.1:30000", address), s}
	query.addExchange("query", 100, 105, "c\n", "d\n")
	s.requireEdges(t, "update -> query timing likely")
}
