package cli

import "reprise/internal/config"

// loadConfig reads the configuration of the current home.
func loadConfig() (*config.Config, error) {
	return config.Load()
}
