package inspect

import (
	"context"
	"strings"

	"reprise/internal/model/masking"
)

// addModuleSource searches the source of the bytecode that record reads, as it would be searched if Python had compiled it.
func (c *secretCollector) addModuleSource(ctx context.Context, record *Record) error {
	exit := record.Access.Exit
	if exit == nil || record.Description == nil || !strings.HasSuffix(record.Description.Path, ".pyc") {
		return nil
	}
	sourcePath, hash := exit.FindModuleSource(record.Description.Path)
	if hash == nil {
		return nil
	}
	content, err := record.reader.mappedSecrets.log.ReadBlob(ctx, *hash)
	if values := masking.ListPayloadSecrets(content, true); len(values) > 0 {
		c.addValues(record.AccessNumber, "read from "+sourcePath, values)
	}
	return err
}
