package config

import (
	"bytes"
	"fmt"
	"os"

	"github.com/pelletier/go-toml/v2"
)

// ReloadSecrets reads the table secrets from the file again, whatever mistakes other keys have. It keeps the patterns
// of c if the file is missing, or is not TOML and names none. Otherwise that is an error, which delays what would be
// shown without a pattern.
func (c *Config) ReloadSecrets() error {
	content, err := os.ReadFile(c.GetFilePath())
	if err != nil {
		return nil //nolint:nilerr // an editor is replacing it
	}
	var tables struct {
		Secrets Secrets `toml:"secrets"`
	}
	err = toml.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &tables)
	if err == nil {
		c.Secrets = tables.Secrets
	} else if bytes.Contains(bytes.ToLower(content), []byte("patterns")) {
		return fmt.Errorf("read secrets.patterns from %s: %w", c.GetFilePath(), err)
	}
	return nil
}
