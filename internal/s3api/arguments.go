package s3api

// checkArguments fails an authenticated request with a header or parameter that its operation cannot honor.
func (r *request) checkArguments() error {
	return refuseUnsupportedProtections(r.Header)
}
