package sandbox

// GetTemplateID returns the host's PID of the template.
func (s *Sandbox) GetTemplateID() int { return s.command.Process.Pid }
