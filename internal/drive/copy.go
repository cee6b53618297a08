package drive

import (
	"errors"
	"io"
	"path"
)

// CopyFile durably copies a file that nothing is writing. The directory of targetName must exist.
func CopyFile(source FS, sourceName string, target FS, targetName string) (err error) {
	input, err := source.Open(sourceName, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, input.Close()) }()
	size, err := input.Size()
	if err != nil {
		return err
	}
	output, err := target.Open(targetName, Create)
	if err != nil {
		return err
	}
	_, err = io.CopyN(io.NewOffsetWriter(output, 0), io.NewSectionReader(input, 0, size), size)
	return errors.Join(err, output.Sync(), output.Close(), target.SyncDirectory(path.Dir(targetName)))
}
