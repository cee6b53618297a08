package drive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// The UUID is stored twice, because nothing else says which set a drive's files belong to.
// Only identityName decides whether a drive is blank.
const (
	identityName     = "drive.id"
	identityCopyName = "drive.id.copy"
	// identityVersion has the layout of version 1. It makes 0.1.0, which checks no other
	// version before it writes, refuse the drive.
	identityVersion       = 2
	legacyIdentityVersion = 1
)

// continuityName is the drive's ContinuityMarker.
const continuityName = "drive.marker"

// ExtentsDirectory holds a drive's shards. A drive that has it is not blank.
const ExtentsDirectory = "extents"

var errReplaced = errors.New("the drive was erased, unmounted or swapped")

// readIdentity returns the UUID from the first intact file. Its error matches fs.ErrNotExist only for a blank drive.
func readIdentity(filesystem FS) (string, error) {
	uuid, err := ReadFile(filesystem, identityName, identityVersion)
	if errors.Is(err, ErrUnknownVersion) {
		if uuid, err := ReadFile(filesystem, identityName, legacyIdentityVersion); err == nil {
			return string(uuid), nil
		}
	}
	if !isDamaged(err) {
		return string(uuid), err
	}
	uuid, copyErr := ReadFile(filesystem, identityCopyName, identityVersion)
	if copyErr != nil {
		remedy := "erase the drive to have it rebuilt"
		if !errors.Is(err, ErrCorrupt) || !errors.Is(copyErr, ErrCorrupt) && !errors.Is(copyErr, fs.ErrNotExist) {
			remedy = "its data may be intact, so check the kernel log, the cabling and the mount before you replace the drive"
		}
		return "", fmt.Errorf("%w, and its copy is unusable (%v); %s", err, copyErr, remedy)
	}
	return string(uuid), nil
}

// repairIdentity rewrites a damaged identity file and a missing copy. It never
// writes to a blank drive's identityName, nor over the identity of another drive.
func repairIdentity(filesystem FS, uuid string) error {
	for _, name := range []string{identityName, identityCopyName} {
		_, err := ReadFile(filesystem, name, identityVersion)
		if isDamaged(err) || name == identityCopyName && errors.Is(err, fs.ErrNotExist) {
			err = WriteFile(filesystem, name, identityVersion, []byte(uuid))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isDamaged(err error) bool { return errors.Is(err, ErrCorrupt) || IsDeviceError(err) }

// isLegacy reports whether the drive has the identity file of release 0.1.0.
func (d *Drive) isLegacy() bool {
	_, err := ReadFile(d.FS, identityName, legacyIdentityVersion)
	return err == nil
}

// UpgradeIdentity makes release 0.1.0 refuse the drive. It must precede every other change to a legacy drive.
func (d *Drive) UpgradeIdentity() error {
	if !d.isLegacy() {
		return nil
	}
	return WriteFile(d, identityName, identityVersion, []byte(d.uuid))
}

// loadOrCreateIdentity gives a blank drive a random UUID.
func loadOrCreateIdentity(filesystem FS) (string, error) {
	uuid, err := readIdentity(filesystem)
	if err == nil {
		_ = repairIdentity(filesystem, uuid) // A full drive must open. VerifyIdentity tries again.
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return uuid, err
	}
	if err := checkBlank(filesystem); err != nil {
		return "", err
	}
	uuid = rand.Text()
	if err := WriteFile(filesystem, identityCopyName, identityVersion, []byte(uuid)); err != nil {
		return "", err
	}
	return uuid, WriteFile(filesystem, identityName, identityVersion, []byte(uuid))
}

// checkBlank keeps a new UUID from overwriting the last record of which set a drive's shards belong to.
func checkBlank(filesystem FS) error {
	names, err := filesystem.List(".")
	if slices.Contains(names, identityCopyName) && slices.Contains(names, ExtentsDirectory) {
		return fmt.Errorf("the drive has shards, but no %s; rename %s to that, or erase the drive to have it rebuilt",
			identityName, identityCopyName)
	}
	return err
}

// GetUUID returns the identity that the drive received when it was first opened.
func (d *Drive) GetUUID() string { return d.uuid }

func (d *Drive) compareIdentity() error {
	uuid, err := readIdentity(d.FS)
	if errors.Is(err, fs.ErrNotExist) || err == nil && uuid != d.uuid {
		d.wasReplaced.Store(true)
		return errReplaced
	}
	return err
}

// IsReplaced reports whether the path now holds a blank or a different drive.
func (d *Drive) IsReplaced() bool { return errors.Is(d.compareIdentity(), errReplaced) }

// WasReplaced is IsReplaced, but stays true when the drive is mounted again.
func (d *Drive) WasReplaced() bool { return d.wasReplaced.Load() || d.IsReplaced() }

// MarkRolledBack fails the drive, and lets it be opened again like a replacement. It does nothing
// to a drive that has failed, because the kernel may have discarded that one's ContinuityMarker.
func (d *Drive) MarkRolledBack(cause error) {
	if d.Err() == nil {
		d.wasReplaced.Store(true)
		d.MarkFailed(cause)
	}
}

// VerifyIdentity fails the drive if it was replaced or rolled back, or its device no longer answers. Files
// that are already open would otherwise keep accepting writes. It rewrites a damaged identity file.
func (d *Drive) VerifyIdentity() {
	d.identityLock <- struct{}{}
	defer func() { <-d.identityLock }()
	err := d.compareIdentity()
	if err == nil || errors.Is(err, ErrCorrupt) {
		err = repairIdentity(d.FS, d.uuid)
	}
	if d.wasReplaced.Load() {
		d.MarkFailed(errReplaced)
	} else if IsDeviceError(err) {
		d.MarkFailed(err)
	} else if err := d.continuity.Verify(d.hasSynced.Swap(false)); err != nil {
		d.MarkRolledBack(err)
	}
}
