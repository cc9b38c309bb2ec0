package player

// A secret that a script has decrypted or assembled may be in none of its accesses. So each inspection also learns the secrets of the
// variables that it can see, and masks them in all of its results.

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/model/masking"
)

// maxValueLength is applied after masking, since a secret that is cut is not recognized. python_helper.py sends more.
const maxValueLength = 2000

var (
	// representationSuffix is the end of a name such as secret_bytes.
	representationSuffix = regexp.MustCompile(`(?i)(?:_(?:bytes|str|raw|plain|b64|hex|list)|_?\d+)$`)
	// secretVariableName has the names that are secret for a variable or a key, besides those of masking.IsSecretName.
	secretVariableName = regexp.MustCompile(`(?i)(?:passwords|secrets|api_?keys|(?:\b|_)pw|authorization|cookie|(?-i:\bpwd|\bpass))$`)
	// emptyValues reveal no secret, and are often the bug.
	emptyValues = []string{"None", "True", "False", "", "''", `""`, "b''", "[]", "{}"}
)

// isSecretVariable takes a name, the repr of a key, or an expression that ends in one of those.
func isSecretVariable(name string) bool {
	name = representationSuffix.ReplaceAllString(strings.TrimRight(name, `'"])}`), "")
	return masking.IsSecretName(name) || secretVariableName.MatchString(name)
}

// listSecretIndexes returns the indexes of the names for which isSecretVariable is true, separated by spaces.
func listSecretIndexes(names []string) (indexes []byte) {
	for index, name := range names {
		if isSecretVariable(name) {
			indexes = append(strconv.AppendInt(indexes, int64(index), 10), ' ')
		}
	}
	return indexes
}

func (c *probeCall) addSecrets(values []string) {
	values = slices.DeleteFunc(values, func(value string) bool { return !masking.IsPlausibleSecret(value) })
	if len(values) > 0 {
		c.formatter.AddSecrets(values)
	}
}

// addContext learns the secrets in the repr of a value, which its members would show without their context.
func (c *probeCall) addContext(text string) {
	c.addSecrets(masking.ListPayloadSecrets([]byte(text), true))
}

// formatValue masks, escapes and shortens raw text.
func (c *probeCall) formatValue(text string) string {
	text = c.formatter.FormatSummary(text)
	if len(text) > maxValueLength {
		return strings.ToValidUTF8(text[:maxValueLength], "") + "..."
	}
	return text
}

// formatVariables masks and escapes c.variables, once all have been received.
func (c *probeCall) formatVariables() {
	for _, raw := range c.variables {
		c.addContext(raw.Value)
	}
	for index, raw := range c.variables {
		variable := Variable{c.formatValue(raw.Name), c.formatValue(raw.Value), c.formatValue(raw.Type), raw.HasMembers}
		if !c.formatter.Reveal && isSecretVariable(raw.Name) && !slices.Contains(emptyValues, raw.Value) {
			variable.Value, variable.HasMembers = masking.Mask, false
		}
		c.variables[index] = variable
	}
}
