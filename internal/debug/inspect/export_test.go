package inspect

// SetTaskEventCount makes a test's few events fill several tasks.
func (b *SecretsBuilder) SetTaskEventCount(count uint64) { b.taskEventCount = count }
