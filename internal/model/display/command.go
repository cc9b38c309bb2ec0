package display

import (
	"path"
	"slices"
	"strings"
)

// minKeyLength tells a credential in a variable such as STRIPE_KEY from the name of a database key.
const minKeyLength = 16

// passwordOptions lists, for each program, the short options that take a password.
var passwordOptions = map[string][]string{
	"sshpass": {"-p"}, "mysql": {"-p"}, "ipmitool": {"-P"}, "redis-cli": {"-a"}, "curl": {"-u", "--user"},
	"etcdctl": {"--user"}, "snmpget": snmpOptions, "snmpset": snmpOptions, "snmpwalk": snmpOptions, "snmpbulkwalk": snmpOptions,
}

var snmpOptions = []string{"-c", "-A", "-X"}

// ListVariableSecrets returns the value of NAME=VALUE if the name denotes a secret, and
// otherwise the secrets within the value, such as the password of a URL.
func ListVariableSecrets(variable string) (secrets []string) {
	name, value, _ := strings.Cut(variable, "=")
	if IsSecretName(name) || strings.HasSuffix(name, "_KEY") && len(value) >= minKeyLength && !strings.HasPrefix(value, "/") {
		return []string{value}
	}
	for _, span := range matchSecretPatterns([]byte(value)) {
		secrets = append(secrets, value[span[0]:span[1]])
	}
	return secrets
}

// ListArgvSecrets returns the value of each password option in argv.
func ListArgvSecrets(argv []string) (secrets []string) {
	for index, offset := range findArgvSecrets(argv) {
		secrets = append(secrets, argv[index][offset:])
	}
	return secrets
}

// MaskArgv returns a copy of argv with the secrets masked and nothing escaped.
func (f *Formatter) MaskArgv(argv []string) []string {
	masked := append([]string{}, argv...)
	if f.Reveal {
		return masked
	}
	for index, offset := range findArgvSecrets(argv) {
		masked[index] = argv[index][:offset] + Mask
	}
	for index, argument := range masked {
		masked[index] = string(f.MaskBytes([]byte(argument)))
	}
	return masked
}

// findArgvSecrets maps the index of each argument that ends with a secret to its offset.
func findArgvSecrets(argv []string) map[int]int {
	offsets := map[int]int{}
	var options []string
	for index, argument := range argv {
		if programOptions, isKnown := passwordOptions[path.Base(argument)]; isKnown {
			options = programOptions
		}
		name, value, hasValue := strings.Cut(argument, "=")
		isSecretOption := IsSecretName(name) || slices.Contains(options, name)
		switch {
		case isSecretOption && hasValue:
			offsets[index] = len(argument) - len(value)
		case isSecretOption && strings.HasPrefix(name, "-") && index+1 < len(argv):
			offsets[index+1] = 0
		case len(argument) > 2 && slices.Contains(options, argument[:2]):
			offsets[index] = 2
		}
	}
	return offsets
}

// FormatArgv returns argv as a masked and escaped shell command.
func (f *Formatter) FormatArgv(argv []string) string {
	words := f.MaskArgv(argv)
	for index, word := range words {
		words[index] = QuoteShellWord(word)
	}
	return strings.Join(words, " ")
}
