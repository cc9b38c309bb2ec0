package admission

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"reprise/internal/model/event"
)

const maxNameSize = 200

// ValidateScript checks the names that users later type in commands.
func ValidateScript(script *event.Script) error {
	// A script's name must not contain the separators of NAME/1 and NAME:NUMBER, or glob characters.
	if err := validateName("script name", script.Name, `/:*?[\`); err != nil {
		return err
	}
	return validateName("run name", script.Run, "")
}

func validateName(kind, name, reserved string) error {
	if name == "" || len(name) > maxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%s %q must be 1 to %d bytes of printable UTF-8", kind, name, maxNameSize)
	}
	if strings.ContainsAny(name, reserved) {
		return fmt.Errorf("%s %q must not contain any of %s", kind, name, reserved)
	}
	return nil
}
