package router

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

const barrierTimeout = 2 * time.Minute

var (
	settingPattern = regexp.MustCompile(`^(no )?(description|mtu|switchport trunk allowed vlan) ?(.*)$`)
	telnetPattern  = regexp.MustCompile("(?s)\uFFFD+.|[\x00-\x1f]")
)

// shell is the state of one command line.
type shell struct {
	*client
	mode, selected string
	hasExited      bool
}

// readLine returns a line that ends with CR, LF or both.
func readLine(input *bufio.Reader, previous *byte) (string, error) {
	var line []byte
	for {
		character, err := input.ReadByte()
		isSecondTerminator := *previous == '\r' && (character == '\n' || character == 0)
		switch *previous = character; {
		case isSecondTerminator:
		case err != nil || character == '\r' || character == '\n':
			return strings.TrimSpace(telnetPattern.ReplaceAllString(string(line), "")), err
		default:
			line = append(line, character)
		}
	}
}

func (c *client) serveShell(terminal io.ReadWriter, banner string, loginPrompts ...string) {
	state, input, output := &shell{client: c}, bufio.NewReader(terminal), banner
	var previous byte
	for !state.hasExited {
		prompt := "switch1" + state.mode + "#"
		if len(loginPrompts) > 0 {
			prompt = loginPrompts[0]
		}
		if _, err := io.WriteString(terminal, output+prompt); err != nil {
			return
		}
		line, err := readLine(input, &previous)
		if err != nil {
			return
		}
		if len(loginPrompts) > 0 {
			loginPrompts, output = loginPrompts[1:], "\r\n"
		} else {
			output = strings.ReplaceAll(line+"\n"+state.executeLine(line), "\n", "\r\n")
		}
	}
}

// executeStatements runs commands that are separated by semicolons, and logs each.
func (c *client) executeStatements(statements string) (output string) {
	state := &shell{client: c}
	for statement := range strings.SplitSeq(statements, ";") {
		output += state.executeLine(strings.TrimSpace(statement))
	}
	return output
}

func (s *shell) executeLine(line string) (output string) {
	access, key, effect := "", "", func() { output = s.changeMode(line) }
	if name, isShow := strings.CutPrefix(line, "show running-config"); isShow {
		access, key = "read", expandInterface(strings.TrimPrefix(name, " interface "))
		effect = func() { output = s.formatConfiguration(key) }
	} else if match := settingPattern.FindStringSubmatch(line); match != nil && s.mode == "(config-if)" {
		access, key, effect = "write", s.selected, func() { s.writeSetting(s.selected, match[2], match[3]) }
	}
	if line != "" && !s.applyCommand(line, access, key, effect) {
		s.hasExited = true
	}
	if line == "ping barrier" {
		select {
		case s.barrier <- struct{}{}:
		case <-s.barrier:
		case <-time.After(barrierTimeout):
		}
	}
	return output
}

func expandInterface(name string) string {
	if index := strings.IndexAny(name, "0123456789"); index >= 0 {
		return "GigabitEthernet" + name[index:]
	}
	return ""
}

func (s *shell) changeMode(line string) (output string) {
	switch verb, operand, _ := strings.Cut(line, " "); {
	case strings.HasPrefix(verb, "conf"):
		s.mode = "(config)"
		return "Enter configuration commands, one per line.  End with CNTL/Z.\n"
	case verb == "interface" && s.mode != "":
		s.mode, s.selected = "(config-if)", expandInterface(operand)
	case verb == "end":
		s.mode = ""
	case verb == "exit":
		s.hasExited, s.mode = s.mode == "", map[string]string{"(config-if)": "(config)"}[s.mode]
	case line == "show version":
		return "Cisco IOS Software, Simulator, Version 15.2(4)\n"
	case line == "show privilege":
		return "Current privilege level is 15\n"
	case verb != "terminal" && verb != "ping" && (verb != "username" || s.mode == ""):
		return "   ^\n% Invalid input detected at '^' marker.\n\n"
	}
	return ""
}

// writeSetting removes the setting if value is empty.
func (r *router) writeSetting(name, setting, value string) {
	if r.interfaces[name] == nil {
		r.interfaces[name] = map[string]string{}
	}
	if r.interfaces[name][setting] = value; value == "" {
		delete(r.interfaces[name], setting)
	}
}

// formatConfiguration shows all interfaces if selected is empty.
func (r *router) formatConfiguration(selected string) string {
	var text strings.Builder
	text.WriteString("Building configuration...\n\n!\n")
	names := []string{selected}
	if selected == "" {
		names = slices.Sorted(maps.Keys(r.interfaces))
	}
	for _, name := range names {
		fmt.Fprintf(&text, "interface %s\n", name)
		for _, setting := range slices.Sorted(maps.Keys(r.interfaces[name])) {
			fmt.Fprintf(&text, " %s %s\n", setting, r.interfaces[name][setting])
		}
	}
	return text.String() + "end\n\n"
}
