package settings

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
)

// Once the cluster has a root key, Kind.Put wraps the secrets of each entry. Only an entry's encoding is ever stored or sent, so
// no drive gets them in another form. Settings that have the root keys also unwrap them, in the value that Kind.Get returns.
//
// On a node without the right root key, that value still has the wrapped text, which anyone with a drive knows.
// So whatever uses a secret must call CheckRootKey first.

// rewrapBatchBytes keeps one change of RewrapSecrets well below MaxChangeBytes. Tests lower it.
var rewrapBatchBytes = 1 << 20

// withSecrets declares the secrets of a kind, during initialization. listSecrets gets a shallow copy of a value, and returns pointers through which
// only that copy changes. A field's index is part of the stored format.
func (k Kind[T]) withSecrets(listSecrets func(*T) []*string) Kind[T] {
	kinds[k.number].copySecrets = func(value any) (any, []*string) {
		copied := new(*value.(*T))
		return copied, listSecrets(copied)
	}
	return k
}

// copySecrets returns a copy of the value of an entry of key, and its secrets. It returns no secrets if the kind has none.
func (k entryKey) copySecrets(value any) (any, []*string) {
	if copySecrets := kinds[k.Kind].copySecrets; copySecrets != nil {
		return copySecrets(value)
	}
	return value, nil
}

func (k entryKey) formatSecretPurpose(index int) string {
	return fmt.Sprintf("secret %d of entry %d/%s", index, k.Kind, k.Name)
}

// secretState describes the secrets of an entry, which are all wrapped by the same root key, or all by none.
type secretState struct {
	hasSecrets bool
	rootKeyID  encryption.RootKeyID
	isLocked   bool // the value still has them wrapped
}

// unwrapSecrets returns stored, whose value is that of its encoding, with the secrets that the root keys of s can unwrap.
func (s *Settings) unwrapSecrets(key entryKey, stored *entry) *entry {
	value, secrets := key.copySecrets(stored.value)
	if stored.hasSecrets || len(secrets) == 0 {
		return stored
	}
	unwrapped := *stored
	for index, secret := range secrets {
		if unwrapped.hasSecrets = unwrapped.hasSecrets || *secret != ""; encryption.IsWrapped(*secret) {
			unwrapped.rootKeyID = encryption.GetWrappingKeyID(*secret)
			plain, err := s.rootKeys.UnwrapSecret(*secret, key.formatSecretPurpose(index))
			*secret, unwrapped.isLocked = plain, unwrapped.isLocked || err != nil
		}
	}
	if !unwrapped.isLocked {
		unwrapped.value = value
	}
	return &unwrapped
}

// countLocks returns what e adds to Settings.lockedCount. A body's key that stays wrapped fails only the reads that need it.
func (e *entry) countLocks(key entryKey) int {
	if e == nil || !e.isLocked || key.Kind == encryptionKeyKind {
		return 0
	}
	return 1
}

// WithRootKeys returns s, which may be nil, with its secrets unwrapped, and so are those of all settings that derive from the result.
// s must have no other root keys.
func (s *Settings) WithRootKeys(rootKeys *encryption.RootKeys) *Settings {
	if s == nil || s.rootKeys == rootKeys {
		return s
	}
	next := s.clone()
	next.rootKeys = rootKeys
	for key, stored := range s.listEntries(btreemap.Min[entryKey]()) {
		if stored.isLocked {
			next.setEntry(key, &entry{revision: stored.revision, value: stored.value, encoded: stored.encoded})
		}
	}
	return next
}

// CheckRootKey returns an error that matches encryption.ErrRootKeyMissing if a secret of s, which may be nil, is still wrapped.
func (s *Settings) CheckRootKey() error {
	if s == nil || s.lockedCount == 0 {
		return nil
	}
	state := s.GetEncryption()
	if state.PreviousRootKeyID != "" && s.rootKeys.FindKey(state.RootKeyID) != nil {
		return newRootKeyError(state.PreviousRootKeyID, "--previous-encryption-key-file")
	}
	return newRootKeyError(state.RootKeyID, "--encryption-key-file")
}

func newRootKeyError(id encryption.RootKeyID, flag string) error {
	return fmt.Errorf("%w %s; restart it with that key in %s", encryption.ErrRootKeyMissing, id, flag)
}

// ListOtherRootKeyIDs returns the root keys that wrap a secret of s, and are not the cluster's present one.
func (s *Settings) ListOtherRootKeyIDs() []encryption.RootKeyID {
	ids, present := []encryption.RootKeyID{}, s.GetEncryption().RootKeyID
	for _, stored := range s.listEntries(btreemap.Min[entryKey]()) {
		if id := stored.rootKeyID; id != "" && id != present && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// encodeEntry returns the entry that stores value under key, with its secrets wrapped.
func (c *Change) encodeEntry(key entryKey, value any) (_ *entry, err error) {
	value, secrets := key.copySecrets(value)
	if len(secrets) > 0 && !c.keepsLockedSecrets(key, secrets) {
		if err := c.wrapSecrets(key, secrets); err != nil {
			return nil, err
		}
	}
	stored := &entry{value: value}
	stored.encoded, err = json.Marshal(value)
	return stored, err
}

// keepsLockedSecrets reports whether secrets are those of the present entry, which the control leader cannot unwrap.
func (c *Change) keepsLockedSecrets(key entryKey, secrets []*string) bool {
	previous := c.getEntry(key)
	if previous == nil || !previous.isLocked {
		return false
	}
	_, previousSecrets := key.copySecrets(previous.value)
	return slices.EqualFunc(secrets, previousSecrets, func(a, b *string) bool { return *a == *b })
}

func (c *Change) wrapSecrets(key entryKey, secrets []*string) error {
	id := c.GetEncryption().RootKeyID
	for index, secret := range secrets {
		switch rootKey := c.rootKeys.FindKey(id); {
		case *secret == "":
		case id != "" && rootKey == nil:
			return fmt.Errorf("the control leader cannot store a secret: %w", newRootKeyError(id, "--encryption-key-file"))
		case encryption.IsWrapped(*secret):
			return fmt.Errorf("a secret of %s %q starts with a control character", kinds[key.Kind].Name, key.Name)
		case id != "":
			*secret = rootKey.WrapSecret(*secret, key.formatSecretPurpose(index))
		}
	}
	return nil
}

// rewrapEntries wraps a batch of the entries that the present root key has not wrapped, and reports whether none remains that it could.
func (c *Change) rewrapEntries() (isDone bool, _ error) {
	byteCount, id := 0, c.GetEncryption().RootKeyID
	for key, stored := range c.clone().listEntries(btreemap.Min[entryKey]()) {
		if !stored.hasSecrets || stored.rootKeyID == id || stored.isLocked {
			continue
		}
		if byteCount += stored.countBytes(key); byteCount > rewrapBatchBytes && byteCount > stored.countBytes(key) {
			return false, nil
		}
		value := stored.value
		if generation, isGeneration := value.(*EncryptionKey); isGeneration && c.format >= clustermap.FormatVersion6 {
			rewrapped := *generation
			rewrapped.RewrapCount++
			value = &rewrapped
		}
		next, err := c.encodeEntry(key, value)
		if err != nil {
			return false, err
		}
		c.changeEntry(key, next) // The entries that derive from it stay, so no request is authorized again.
	}
	return true, nil
}
