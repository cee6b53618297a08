package admin

// DataServices are the parts of the data path that admin routes read.
type DataServices struct{}
