package harness

// CreateKey runs `poolstore key create` with flags and returns the new key's secret.
func (c *Cluster) CreateKey(accessKey string, flags ...string) string {
	c.t.Helper()
	var created struct {
		SecretKey string `json:"secret_key"`
	}
	c.DecodeCLI(&created, append([]string{"key", "create", accessKey}, flags...)...)
	if created.SecretKey == "" {
		c.t.Fatal("key create printed no secret_key")
	}
	return created.SecretKey
}
