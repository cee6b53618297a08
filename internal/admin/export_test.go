package admin

// ListRoutePaths returns the path of every route that a Handler serves.
func ListRoutePaths() (paths []string) {
	for name := range NewHandler(Config{}).routes {
		paths = append(paths, versionedPrefix+name)
	}
	return paths
}
