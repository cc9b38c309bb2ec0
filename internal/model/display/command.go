package display

import (
	"path"
	"slices"
	"strings"
)

// minKeyLength tells a credential in a variable such as STRIPE_KEY from the name of a database key.
const minKeyLength = 16

// listPasswordOptions returns the options of a program that take a password, although their names do not say so.
func listPasswordOptions(program string) []string {
	switch program {
	case "sshpass", "mysql":
		return []string{"-p"}
	case "mysqladmin", "mysqlcheck", "mysqldump", "mysqlimport", "mysqlshow", "mariadb", "mariadb-admin", "mariadb-check", "mariadb-dump", "mariadb-import", "mariadb-show":
		return []string{attachedPasswordOption}
	case "ipmitool":
		return []string{"-P"}
	case "redis-cli", "valkey-cli":
		return []string{"-a"}
	case "curl":
		return []string{"-u", "--user", "-U", "--proxy-user"}
	case "etcdctl":
		return []string{"--user"}
	case "snmpget", "snmpgetnext", "snmpset", "snmpwalk", "snmpbulkget", "snmpbulkwalk", "snmptable", "snmptrap", "snmpinform",
		"snmpdelta", "snmpdf", "snmpnetstat", "snmpping", "snmpps", "snmpstatus", "snmptest", "snmpusm", "snmpvacm":
		return []string{"-c", "-A", "-X"}
	}
	return nil
}

// attachedPasswordOption stands for a -p that prompts unless the password is part of the same argument.
const attachedPasswordOption = "-pPASSWORD"

// curlFlags are the short options of curl that take no value, and so may precede another in one argument.
const curlFlags = "#012346BGIJLNORSZafgijklnpqsv"

// ListVariableSecrets returns the value of NAME=VALUE if the name denotes a secret, and
// otherwise the secrets within the value, such as the password of a URL.
func ListVariableSecrets(variable string) (secrets []string) {
	name, value, _ := strings.Cut(variable, "=")
	stem := strings.TrimRight(name, "_0123456789")
	isNumbered := IsSecretName(stem) && !strings.HasSuffix(strings.ToUpper(stem), "_PASS") && IsPlausibleSecret(value)
	if IsSecretName(name) || isNumbered || strings.HasSuffix(name, "_KEY") && len(value) >= minKeyLength && !strings.HasPrefix(value, "/") {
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
		if _, password, _ := strings.Cut(argv[index][offset:], ":"); IsPlausibleSecret(password) { // of USER:PASSWORD
			secrets = append(secrets, password)
		}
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
		if programOptions := listPasswordOptions(path.Base(argument)); programOptions != nil {
			options = programOptions
		}
		if flags, isOption := strings.CutPrefix(argument, "-"); isOption && slices.Contains(options, "-u") {
			argument = "-" + strings.TrimLeft(flags, curlFlags)
		}
		name, value, hasValue := strings.Cut(argument, "=")
		isSecretOption := IsSecretName(name) || slices.Contains(options, name)
		switch {
		case isSecretOption && hasValue:
			offsets[index] = len(argv[index]) - len(value)
		case isSecretOption && strings.HasPrefix(name, "-") && index+1 < len(argv):
			offsets[index+1] = 0
		case len(argument) > 2 && (slices.Contains(options, argument[:2]) || argument[:2] == "-p" && slices.Contains(options, attachedPasswordOption)):
			offsets[index] = len(argv[index]) - len(argument[2:])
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
