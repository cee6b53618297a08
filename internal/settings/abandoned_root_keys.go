package settings

import (
	"errors"
	"fmt"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/encryption"
)

// ErrKeyAbandoned means that a body's key is wrapped by a root key that an operator has given up.
var ErrKeyAbandoned = errors.New("the root key of the body is lost")

// AbandonRootKeys returns a cluster whose root key is lost to service, under the control leader's. It replaces each secret that the
// leader cannot unwrap by a random one. The bodies' keys stay as they are, so their bodies return if the root key is ever found.
type AbandonRootKeys struct{}

// AbandonRootKeysCommand is the name of AbandonRootKeys.
const AbandonRootKeysCommand = "encryption abandon-root-key"

func init() { DefineInternalCommand[AbandonRootKeys](AbandonRootKeysCommand) }

// RootKeyLoss is what AbandonRootKeys gives up.
type RootKeyLoss struct {
	RootKeyIDs []encryption.RootKeyID `json:"root_key_ids"`
	// Secrets names the entries whose secrets are replaced, such as "tier COLD".
	Secrets []string `json:"secrets"`
	// Generations names the keys whose bodies cannot be read, each with its ID.
	Generations []string `json:"generations"`
}

// DescribeRootKeyLoss returns what the root keys of s cannot unwrap, and is not given up yet.
func (s *Settings) DescribeRootKeyLoss() (loss RootKeyLoss, _ error) {
	abandoned := s.GetEncryption().AbandonedRootKeyIDs
	for key, stored := range s.listEntries(btreemap.Min[entryKey]()) {
		switch generation, isGeneration := stored.value.(*EncryptionKey); {
		case !stored.isLocked || isGeneration && slices.Contains(abandoned, stored.rootKeyID):
			continue
		case isGeneration:
			loss.Generations = append(loss.Generations, generation.Name+" "+key.Name)
		default:
			loss.Secrets = append(loss.Secrets, kinds[key.Kind].Name+" "+key.Name)
		}
		if !slices.Contains(loss.RootKeyIDs, stored.rootKeyID) {
			loss.RootKeyIDs = append(loss.RootKeyIDs, stored.rootKeyID)
		}
	}
	switch {
	case len(loss.RootKeyIDs) == 0:
		return loss, errors.New("no root key is missing")
	case s.rootKeys == nil:
		return loss, errors.New("restart every node with a new root key in --encryption-key-file first")
	}
	return loss, nil
}

// Apply implements Command.
func (AbandonRootKeys) Apply(c *Change) error {
	loss, err := c.DescribeRootKeyLoss()
	if err != nil {
		return err
	}
	c.Subject = fmt.Sprint(loss.RootKeyIDs)
	state := c.GetEncryption()
	state.AbandonedRootKeyIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(state.AbandonedRootKeyIDs, loss.RootKeyIDs))))
	if state.RewrapRevision = 0; c.rootKeys.FindKey(state.RootKeyID) == nil {
		state.RootKeyID = c.rootKeys.GetCurrentID()
	}
	if slices.Contains(state.AbandonedRootKeyIDs, state.PreviousRootKeyID) {
		state.PreviousRootKeyID = ""
	}
	encryptionStates.Put(c, "", state)
	if err := c.replaceLockedSecrets(); err != nil {
		return err
	}
	isLocked := func(id fmt.Stringer) bool {
		stored := c.getEntry(entryKey{encryptionKeyKind, id.String()})
		return stored != nil && stored.isLocked
	}
	for name, named := range NamedKeys.List(c.base) {
		if isLocked(named.ActiveID) {
			NamedKeys.Put(c, name, NamedKey{})
		}
		if isLocked(named.ActiveID) || isLocked(named.PendingID) {
			c.addGeneration(name)
		}
	}
	return nil
}

// replaceLockedSecrets replaces a batch of them. The command is repeated until none remains.
func (c *Change) replaceLockedSecrets() error {
	byteCount := 0
	for key, stored := range c.base.listEntries(btreemap.Min[entryKey]()) {
		if stored.countLocks(key) == 0 {
			continue
		}
		if byteCount += stored.countBytes(key); byteCount > rewrapBatchBytes && byteCount > stored.countBytes(key) {
			return nil
		}
		value, secrets := key.copySecrets(stored.value)
		for _, secret := range secrets {
			if *secret != "" {
				*secret = encryption.GenerateKeyMaterial()
			}
		}
		next, err := c.encodeEntry(key, value)
		if err != nil {
			return err
		}
		c.changeEntry(key, next)
	}
	return nil
}
