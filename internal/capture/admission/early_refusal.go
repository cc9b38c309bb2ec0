package admission

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/config"
)

// The code in this file runs before the Go runtime has started, under the rules of internal/capture/launch/entry.go.

// earlyText is a buffer that needs no heap. It drops what does not fit, and always ends with a zero byte.
type earlyText struct {
	bytes [maxArgvSize]byte
	size  int
	// unusedSize is the part of bytes that addQuoted leaves free.
	unusedSize int
}

func (t *earlyText) add(parts ...string) {
	for _, part := range parts {
		t.size += copy(t.bytes[t.size:len(t.bytes)-1], part)
	}
}

const digits = "0123456789abcdef"

func (t *earlyText) addHexadecimal(value byte) { t.add(digits[value>>4:][:1], digits[value&15:][:1]) }

func (t *earlyText) addDecimal(value uint64) {
	if value >= 10 {
		t.addDecimal(value / 10)
	}
	t.add(digits[value%10:][:1])
}

// addQuoted adds a JSON string. It shortens the text to leave room for the end of the document, and reports whether it did not have to.
func (t *earlyText) addQuoted(parts ...string) (isComplete bool) {
	reservedSize := 128 + t.unusedSize
	t.add(`"`)
	for _, text := range parts {
		for ; text != "" && t.size < len(t.bytes)-reservedSize; text = text[1:] {
			if text[0] < ' ' || text[0] == '"' || text[0] == '\\' {
				t.add(`\u00`)
				t.addHexadecimal(text[0])
			} else {
				t.add(text[:1])
			}
		}
	}
	t.add(`"`)
	return t.size < len(t.bytes)-reservedSize
}

// getVariable returns the value of the first variable with the given name, as os.Getenv does.
func getVariable(environment []*byte, name string) string {
	for _, variable := range environment {
		if text := GetCString(variable); len(text) > len(name) && text[:len(name)] == name && text[len(name)] == '=' {
			return text[len(name)+1:]
		}
	}
	return ""
}

// GetCString returns the text before the first zero byte, without a copy. It needs no Go runtime.
func GetCString(start *byte) string {
	length := 0
	for start != nil && *(*byte)(unsafe.Add(unsafe.Pointer(start), length)) != 0 {
		length++
	}
	return unsafe.String(start, length)
}

var fleetHome = []byte(config.FleetHome + "\x00")

// addDefaultDirectory adds the refusal directory that config.FindHome and the default settings give.
func (t *earlyText) addDefaultDirectory(environment []*byte, isFallback bool) {
	fleetPath, relativePath := "/var/lib/reprise/agent.refusals", "/data/agent.refusals"
	if isFallback {
		fleetPath, relativePath = "/run/reprise/agent.sock.refusals", "/run/agent.sock.refusals"
	}
	home, dataHome := getVariable(environment, config.HomeVariable), getVariable(environment, "XDG_DATA_HOME")
	for len(home) > 1 && home[len(home)-1] == '/' {
		home = home[:len(home)-1]
	}
	switch {
	case home == config.FleetHome,
		home == "" && callKernel(unix.SYS_ACCESS, uintptr(unsafe.Pointer(&fleetHome[0])), unix.F_OK, 0) == 0:
		t.add(fleetPath)
	case home != "":
		t.add(home, relativePath)
	case dataHome != "" && dataHome[0] == '/':
		t.add(dataHome, "/reprise", relativePath)
	default:
		t.add(getVariable(environment, "HOME"), "/.local/share/reprise", relativePath)
	}
}

// ListDefaultRefusalDirectories is ListRefusalDirectories for RefuseWithoutRuntime in home.
func ListDefaultRefusalDirectories(home string) (paths [2]string) {
	for index := range paths {
		var path earlyText
		path.addDefaultDirectory([]*byte{newCString(config.HomeVariable + "=" + home)}, index == 1)
		paths[index] = string(path.bytes[:path.size])
	}
	return paths
}

// RefuseWithoutRuntime is Client.Refuse for a `reprise record` whose resource limits keep the Go runtime from
// starting. It cannot parse flags or the configuration, so it leaves the arguments of record for the agent to parse, and
// only in a default directory that exists. It reports whether the refusal became durable within refusalMargin.
func RefuseWithoutRuntime(arguments, environment []*byte, reason ...string) (isDurable bool) {
	var content, primary, fallback earlyText
	name := content.addRefusal(arguments, environment, reason)
	primary.addDefaultDirectory(environment, false)
	fallback.addDefaultDirectory(environment, true)
	status := writeEarlyRefusal(&content, name, &primary, false)
	fallbackStatus := writeEarlyRefusal(&content, name, &fallback, true)
	// Without a child process nothing bounds the wait for the spool's disk. The agent saves the other copy once it runs.
	if status == noProcessStatus && fallbackStatus != 0 && fallbackStatus != volatileStatus {
		status = writeEarlyRefusal(&content, name, &primary, true)
	}
	return status == 0 || fallbackStatus == 0
}

// RefuseStepWithoutRuntime is RefuseWithoutRuntime for the arguments FLAG RING PATH of the launcher.
func RefuseStepWithoutRuntime(arguments []*byte, reason ...string) {
	var content, directory earlyText
	name := content.addRefusal(arguments, nil, reason)
	ringDirectory := GetCString(arguments[1])
	for ringDirectory != "" && ringDirectory[len(ringDirectory)-1] != '/' {
		ringDirectory = ringDirectory[:len(ringDirectory)-1]
	}
	directory.add(ringDirectory, StepRefusalDirectoryName)
	writeEarlyRefusal(&content, name, &directory, true)
}

// addRefusal adds the content of a refusal file, and returns a random name for it.
func (t *earlyText) addRefusal(arguments, environment []*byte, reason []string) (name [16]byte) {
	fileSizeLimit := getFileSizeLimit() // SIGXFSZ would kill the caller
	if fileSizeLimit < maxArgvSize {
		t.unusedSize = maxArgvSize - max(maxLinkSize, int(fileSizeLimit))
	}
	var now unix.Timespec
	callKernel(unix.SYS_CLOCK_GETTIME, unix.CLOCK_REALTIME, uintptr(unsafe.Pointer(&now)), 0)
	t.add(`{"version":1,"time":`)
	t.addDecimal(uint64(now.Nano()))
	t.add(`,"reason":`)
	t.addQuoted(reason...)
	t.add(`,"default_run":`)
	t.addQuoted(getVariable(environment, RunVariable))
	t.add(`,"record_arguments":[`)
	for index, argument := range arguments {
		if index != 0 {
			t.add(",")
		}
		if !t.addQuoted(GetCString(argument)) {
			break
		}
	}
	t.add("]}")
	checksum := computeChecksum(t.bytes[:t.size])
	t.add("\n")
	t.addDecimal(checksum)
	callKernel(unix.SYS_GETRANDOM, uintptr(unsafe.Pointer(&name)), uintptr(len(name)), unix.GRND_INSECURE)
	return name
}

const noProcessStatus = -1

// writeEarlyRefusal returns the exit status of the writer, or ETIMEDOUT. If it cannot start one, it writes the file itself if mayBlock is true, and otherwise returns noProcessStatus.
func writeEarlyRefusal(content *earlyText, name [16]byte, directory *earlyText, mayBlock bool) (status int) {
	var path earlyText
	path.add(GetCString(&directory.bytes[0]), "/")
	for _, value := range name {
		path.addHexadecimal(value)
	}
	path.add(refusalSuffix)
	writer := fileWriter{path: &path.bytes[0], directory: &directory.bytes[0], content: content.bytes[:content.size]}
	if getFileSizeLimit() < uint64(content.size) {
		writer.linkTarget = &content.bytes[0]
	}
	pid, errno := writer.forkAndWrite()
	if errno != 0 && mayBlock {
		return writer.writeFile()
	} else if errno != 0 {
		return noProcessStatus
	}
	const pollCount = 100
	for range pollCount {
		var waitStatus unix.WaitStatus
		delay := unix.Timespec{Nsec: int64(refusalMargin / 2 / pollCount)}
		callKernel(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0)
		if callKernel(unix.SYS_WAIT4, uintptr(pid), uintptr(unsafe.Pointer(&waitStatus)), unix.WALL|unix.WNOHANG) == pid {
			return waitStatus.ExitStatus()
		}
	}
	return int(unix.ETIMEDOUT)
}
