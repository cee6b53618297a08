package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A lost key loses every body that it has encrypted. So:
//
//   - No command deletes an entry of EncryptionKeys, or changes its material.
//   - A new key is pending. The control leader activates it once every set has stored and archived it.
//     It stays pending until every set has the activation too, and so refuses the writes of a node that has missed it.
//   - A set refuses settings that lack one of its keys or a rewrap of it, as those of a control group that has lost a part of its log may.
//     The sender then adds the set's keys with RecoverKeys, so a recovery yields the union.
//
// The first key of a new cluster is active at once, because no earlier settings exist to which anything could return.

const (
	// DefaultKeyName is the key of SSE-S3, and of SSE-KMS without a key ID.
	DefaultKeyName = "default"
	// KeyARNPrefix precedes a key's name in its ARN.
	KeyARNPrefix = "arn:aws:kms:us-east-1:" + iam.AccountID + ":key/"
	// maxNamedKeys leaves each key 10 generations.
	maxNamedKeys      = 1000
	encryptionKeyKind = 41
)

// maxGenerations take about a third of MaxSetBytes, for ever. Tests lower it.
var maxGenerations = 10000

func (c *Change) checkRoomForGenerations(count int) error {
	if stored := EncryptionKeys.Count(c.Settings); stored+count > maxGenerations {
		return fmt.Errorf("the named keys have %d generations, and %d more would exceed the maximum of %d", stored, count, maxGenerations)
	}
	return nil
}

// The errors of encryption keys.
var (
	ErrNoEncryption  = rpc.NewError("settings.no_encryption", "the cluster does not encrypt; start every node with --encryption-key-file")
	ErrNoSuchKeyName = rpc.NewError("settings.no_such_key_name", "encryption key does not exist")
	ErrKeyPending    = rpc.NewError("settings.key_pending", "encryption key is not stored and archived by every set yet")
	// ErrUnknownKey means that a record names a key that the node's settings lack.
	ErrUnknownKey = errors.New("this node does not know the body's encryption key")
	// ErrKeysDropped is a set's refusal of settings that lack one of its keys.
	ErrKeysDropped = rpc.NewError("settings.keys_dropped", "the settings lack an encryption key that the set holds")
)

var (
	// encryptionStates has at most one entry, with the empty name. It is never deleted.
	encryptionStates = DefineKind[Encryption](Definition{Number: 40, Name: "root key", MinFormat: clustermap.FormatVersion5}, nil)
	// EncryptionKeys has every generation of every named key, by its ID.
	EncryptionKeys = DefineKind[EncryptionKey](
		Definition{Number: encryptionKeyKind, Name: "generation of an encryption key", MinFormat: clustermap.FormatVersion5, IsSentToSets: true}, nil,
	).withSecrets(func(key *EncryptionKey) []*string { return []*string{&key.Material} })
	// NamedKeys has the generations for new bodies, by the key's name.
	NamedKeys = DefineKind[NamedKey](Definition{Number: 42, Name: "named encryption key", MinFormat: clustermap.FormatVersion5}, nil)
)

var (
	keyNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9/_.-]{0,63}$`)
	keyARNPattern  = regexp.MustCompile(`^arn:aws:kms:[a-z0-9-]{0,32}:` + iam.AccountID + `:key/`)
)

// Encryption describes the cluster's root key. It is zero if the cluster has none.
type Encryption struct {
	// RootKeyID wraps every secret that is stored from now on.
	RootKeyID encryption.RootKeyID `json:"root_key_id"`
	// PreviousRootKeyID is the one before the last change of the root key, until ReleasePreviousRootKey.
	PreviousRootKeyID encryption.RootKeyID `json:"previous_root_key_id,omitempty"`
	// RewrapRevision is the revision from which RootKeyID wraps all secrets. It is zero until then.
	RewrapRevision uint64 `json:"rewrap_revision,omitempty"`
	// AbandonedRootKeyIDs were given up by AbandonRootKeys.
	AbandonedRootKeyIDs []encryption.RootKeyID `json:"abandoned_root_key_ids,omitempty"`
	// HasRecoveredKeys means that the lost settings may have encrypted, so no body is stored plain. It needs format version 6.
	HasRecoveredKeys bool `json:"recovered_keys,omitempty"`
}

// EncryptionKey is one generation of a named key.
type EncryptionKey struct {
	Name         string    `json:"name"`
	CreationTime time.Time `json:"creation_time"`
	Material     string    `json:"material"`
	// RewrapCount orders the copies of Material under different root keys. It grows from format version 6 on.
	RewrapCount uint64 `json:"rewrap_count,omitempty"`
}

// NamedKey has the IDs of a key's current generations. Each may be zero.
type NamedKey struct {
	ActiveID  record.KeyID `json:"active_id,omitempty"`  // encrypts new bodies
	PendingID record.KeyID `json:"pending_id,omitempty"` // replaces ActiveID once every set has archived it
	// PreviousID is the ActiveID that an activation has replaced, while IsActivating. It needs format version 6.
	PreviousID record.KeyID `json:"previous_id,omitempty"`
}

// IsActivating reports whether some set may still accept new bodies under PreviousID.
func (k NamedKey) IsActivating() bool { return k.PendingID != 0 && k.PendingID == k.ActiveID }

// HasActivatingKey reports whether NamedKey.IsActivating holds for any key.
func (s *Settings) HasActivatingKey() bool {
	for _, named := range NamedKeys.List(s) {
		if named.IsActivating() {
			return true
		}
	}
	return false
}

// AllowsPreviousKey reports whether id, which is zero for none, is the generation for requested whose replacement is not complete.
func (s *Settings) AllowsPreviousKey(requested clustermap.EncryptionChoice, id record.KeyID) bool {
	named := NamedKeys.GetOrZero(s, cmp.Or(ParseKeyName(requested.KMSKeyID), DefaultKeyName))
	return named.IsActivating() && named.PreviousID == id && (id != 0 || !s.GetEncryption().forbidsPlainBodies())
}

// GetEncryption returns the state of the root key.
func (s *Settings) GetEncryption() Encryption { return encryptionStates.GetOrZero(s, "") }

// IsEncrypting reports whether new bodies are encrypted. It never becomes false again.
func (s *Settings) IsEncrypting() bool {
	return NamedKeys.Count(s) > 0 && (NamedKeys.GetOrZero(s, DefaultKeyName).ActiveID != 0 || s.GetEncryption().forbidsPlainBodies())
}

// forbidsPlainBodies reports whether the default key may have been active before, even if it is not now.
func (e Encryption) forbidsPlainBodies() bool {
	return e.HasRecoveredKeys || len(e.AbandonedRootKeyIDs) > 0
}

// ParseKeyName returns the name in a client's KMS key ID, which is that name or its ARN.
func ParseKeyName(kmsKeyID string) string {
	if strings.HasPrefix(kmsKeyID, "arn:") {
		return cmp.Or(kmsKeyID[len(keyARNPattern.FindString(kmsKeyID)):], kmsKeyID)
	}
	return kmsKeyID
}

// SelectKey returns the key that encrypts a new body as requested asks. If that is
// zero, it selects the cluster's default, which is no key unless the cluster encrypts.
func (s *Settings) SelectKey(requested clustermap.EncryptionChoice) (record.KeyReference, error) {
	if requested.Algorithm == "" && !s.IsEncrypting() {
		return record.KeyReference{}, nil
	}
	name := cmp.Or(ParseKeyName(requested.KMSKeyID), DefaultKeyName)
	selected := record.KeyReference{}
	if requested.Algorithm == clustermap.AlgorithmKMS {
		selected.KMSKeyID = cmp.Or(requested.KMSKeyID, KeyARNPrefix+DefaultKeyName)
	}
	switch named := NamedKeys.Get(s, name); {
	case named == nil && NamedKeys.Count(s) == 0:
		return selected, ErrNoEncryption
	case named == nil:
		return selected, fmt.Errorf("%w: %.100q; `poolstore encryption create-key` creates one", ErrNoSuchKeyName, name)
	case named.ActiveID == 0:
		return selected, fmt.Errorf("%w: %s; see `poolstore encryption status`", ErrKeyPending, name)
	default:
		selected.ID = named.ActiveID
		return selected, nil
	}
}

// FindKey returns the key of reference with its material, or the zero Key for the zero reference.
func (s *Settings) FindKey(reference record.KeyReference) (encryption.Key, error) {
	if reference.ID == 0 {
		return encryption.Key{}, nil
	}
	switch stored := EncryptionKeys.Get(s, reference.ID.String()); {
	case stored == nil:
		return encryption.Key{}, fmt.Errorf("%w %s", ErrUnknownKey, reference.ID)
	case s.isAbandoned(stored):
		return encryption.Key{}, fmt.Errorf("%w: %s has been abandoned", ErrKeyAbandoned, encryption.GetWrappingKeyID(stored.Material))
	case encryption.IsWrapped(stored.Material):
		return encryption.Key{}, newRootKeyError(encryption.GetWrappingKeyID(stored.Material), "--previous-encryption-key-file")
	default:
		return encryption.Key{KeyReference: reference, Material: stored.Material}, nil
	}
}

func (s *Settings) isAbandoned(key *EncryptionKey) bool {
	return encryption.IsWrapped(key.Material) && slices.Contains(s.GetEncryption().AbandonedRootKeyIDs, encryption.GetWrappingKeyID(key.Material))
}

// CheckKeysPreserved returns ErrKeysDropped unless next has every encryption key of s, and none from before a rewrap.
func (s *Settings) CheckKeysPreserved(next *Settings) error {
	for id, held := range EncryptionKeys.List(s) {
		if key := EncryptionKeys.Get(next, id); key == nil || key.RewrapCount < held.RewrapCount {
			return fmt.Errorf("%w: %s", ErrKeysDropped, id)
		}
	}
	return nil
}

// ListWrappedKeys returns the encryption keys of a set's copy of the settings by ID, for RecoverKeys.
func (s *Settings) ListWrappedKeys() map[string]EncryptionKey {
	keys := map[string]EncryptionKey{}
	for id, key := range EncryptionKeys.List(s) {
		keys[id] = *key
	}
	return keys
}

// addGeneration replaces the pending generation of the named key, if it has one.
func (c *Change) addGeneration(name string) {
	named := NamedKeys.GetOrZero(c.Settings, name)
	for named.PendingID = 0; named.PendingID == 0 || EncryptionKeys.Get(c.Settings, named.PendingID.String()) != nil; {
		named.PendingID = encryption.GenerateKeyID()
	}
	EncryptionKeys.Put(c, named.PendingID.String(), EncryptionKey{Name: name, CreationTime: c.Time, Material: encryption.GenerateKeyMaterial()})
	NamedKeys.Put(c, name, named)
}

// StartWithEncryption makes the first settings of a cluster encrypt, if they have a root key.
func (c *Change) StartWithEncryption() error {
	if c.rootKeys == nil || c.format < clustermap.FormatVersion5 {
		return nil
	}
	activate := ActivateKeys{Revision: c.Revision}
	return cmp.Or(RotateKeys{}.Apply(c), activate.Apply(c), activate.Apply(c))
}

// The commands of encryption that operators send.
type (
	// CreateEncryptionKey adds a named key. It succeeds too if that exists.
	CreateEncryptionKey struct {
		Name string `json:"name"`
	}
	// RotateKeys makes the control leader's root key the cluster's, and adds a generation to each named key.
	// It also starts the encryption of a cluster.
	RotateKeys struct{}
)

// RotateKeysCommand is the name of RotateKeys.
const RotateKeysCommand = "encryption rotate"

func init() {
	DefineCommand[CreateEncryptionKey]("encryption create-key")
	DefineCommand[RotateKeys](RotateKeysCommand)
}

// Apply implements Command.
func (command CreateEncryptionKey) Apply(c *Change) error {
	switch c.Subject = command.Name; {
	case !keyNamePattern.MatchString(command.Name):
		return fmt.Errorf("key name %.100q is invalid: use up to 64 letters, digits and the characters /_.-, starting with a letter or digit", command.Name)
	case c.GetEncryption().RootKeyID == "":
		return ErrNoEncryption
	case NamedKeys.Get(c.Settings, command.Name) != nil:
	case NamedKeys.Count(c.Settings) >= maxNamedKeys:
		return fmt.Errorf("the cluster has the maximum of %d named keys", maxNamedKeys)
	case c.checkRoomForGenerations(1) != nil:
		return c.checkRoomForGenerations(1)
	default:
		c.addGeneration(command.Name)
	}
	return nil
}

// Apply implements Command.
func (RotateKeys) Apply(c *Change) error {
	state, id := c.GetEncryption(), c.rootKeys.GetCurrentID()
	switch c.Subject = "root key " + string(id); {
	case c.CheckRootKey() != nil:
		return fmt.Errorf("the control leader cannot rewrap the secrets: %w", c.CheckRootKey())
	case id == "":
		return ErrNoEncryption
	case id != state.RootKeyID && state.RootKeyID != "" && state.RewrapRevision == 0:
		return errors.New("the last change of the root key is still rewrapping the secrets; see `poolstore encryption status`")
	case id != state.RootKeyID && state.PreviousRootKeyID != "" && id != state.PreviousRootKeyID: // The settings name only one previous key.
		return fmt.Errorf("the last change of the root key has not ended, so root key %s is still needed; bring back the nodes and sets "+
			"that `poolstore encryption status` waits for, and rotate again once it no longer names that key", state.PreviousRootKeyID)
	case id != state.RootKeyID:
		c.replaceRootKey(id)
	}
	if NamedKeys.Get(c.Settings, DefaultKeyName) == nil {
		c.addGeneration(DefaultKeyName)
	}
	if err := c.checkRoomForGenerations(NamedKeys.Count(c.base)); err != nil && id == state.RootKeyID {
		return err
	} else if err != nil { // The root key must stay replaceable.
		c.Subject += ", without new generations: " + err.Error()
		return RewrapSecrets{}.Apply(c)
	}
	for name := range NamedKeys.List(c.base) {
		c.addGeneration(name)
	}
	return RewrapSecrets{}.Apply(c)
}

// replaceRootKey begins a change of the root key to id.
func (c *Change) replaceRootKey(id encryption.RootKeyID) {
	state := c.GetEncryption()
	state.RootKeyID, state.PreviousRootKeyID, state.RewrapRevision = id, state.RootKeyID, 0
	encryptionStates.Put(c, "", state)
}

// The commands of encryption that only the control leader applies. No request can carry them.
type (
	// RewrapSecrets continues a change of the root key.
	RewrapSecrets struct{}
	// ReleasePreviousRootKey ends a change of the root key. Every node has stored Revision of the settings, and every set has archived it.
	ReleasePreviousRootKey struct{ Revision uint64 }
	// ActivateKeys activates the pending keys that Revision of the settings has, which every set has stored and archived.
	// From format version 6 that takes two of them, and the keys stay pending until the second.
	ActivateKeys struct{ Revision uint64 }
	// RecoverKeys adds those of Keys that the settings lack, or have from before a rewrap. The newest one with a lost name becomes pending.
	RecoverKeys struct {
		Keys map[string]EncryptionKey `json:"keys"`
		// RevokedKeyIDs are access keys, roles and providers to remove again, from ListLostRevocations.
		RevokedKeyIDs []string `json:"revoked_key_ids,omitempty"`
		// AccessChanges are from FindLostAccess.
		AccessChanges []LostAccessChange `json:"access_changes,omitempty"`
	}
)

// Apply implements Command.
func (RewrapSecrets) Apply(c *Change) error {
	if !c.NeedsRewrap() {
		return nil
	}
	state := c.GetEncryption()
	for _, id := range c.ListOtherRootKeyIDs() {
		if state.PreviousRootKeyID == "" && c.rootKeys.FindKey(id) != nil { // It was found again, or wraps a recovered key.
			state.PreviousRootKeyID = id
		}
	}
	isDone, err := c.rewrapEntries()
	if state.RewrapRevision = 0; isDone {
		state.RewrapRevision = c.Revision
	}
	encryptionStates.Put(c, "", state)
	return err
}

// GetReleaseRevision returns the revision from which the previous root key wraps nothing. It is zero if there is none, or no such key.
func (s *Settings) GetReleaseRevision() uint64 {
	state := s.GetEncryption()
	if state.PreviousRootKeyID == "" || slices.Contains(s.ListOtherRootKeyIDs(), state.PreviousRootKeyID) {
		return 0
	}
	return state.RewrapRevision
}

// Apply implements Command.
func (command ReleasePreviousRootKey) Apply(c *Change) error {
	if revision := c.GetReleaseRevision(); revision != 0 && revision <= command.Revision {
		state := c.GetEncryption()
		state.PreviousRootKeyID = ""
		encryptionStates.Put(c, "", state)
	}
	return nil
}

// NeedsRewrap reports whether RewrapSecrets has work that the root keys of s allow. That
// includes a recovered key, and one that an earlier control leader could not unwrap.
func (s *Settings) NeedsRewrap() bool {
	state := s.GetEncryption()
	if s.lockedCount > 0 || s.rootKeys.FindKey(state.RootKeyID) == nil {
		return false
	}
	for id := range EncryptionKeys.List(s) {
		if stored := s.getEntry(entryKey{encryptionKeyKind, id}); stored.rootKeyID != state.RootKeyID && !stored.isLocked {
			return true
		}
	}
	return state.RewrapRevision == 0
}

// CheckEveryKey is CheckRootKey that also fails if the root keys of s unwrap only some of the bodies' keys.
func (s *Settings) CheckEveryKey() error {
	for _, key := range EncryptionKeys.List(s) {
		if encryption.IsWrapped(key.Material) && !s.isAbandoned(key) {
			return cmp.Or(s.CheckRootKey(), newRootKeyError(encryption.GetWrappingKeyID(key.Material), "--previous-encryption-key-file"))
		}
	}
	return s.CheckRootKey()
}

// GetPendingRevision returns the lowest revision that has a pending key, or zero if no key is pending.
func (s *Settings) GetPendingRevision() (revision uint64) {
	for name, named := range NamedKeys.List(s) {
		if named.PendingID != 0 {
			stored := s.getPendingRevision(name, named)
			revision = min(cmp.Or(revision, stored), stored)
		}
	}
	return revision
}

// getPendingRevision returns the revision that every set needs before the next step of a pending key.
func (s *Settings) getPendingRevision(name string, named *NamedKey) uint64 {
	if named.IsActivating() {
		return NamedKeys.GetRevision(s, name)
	}
	return EncryptionKeys.GetRevision(s, named.PendingID.String())
}

// Apply implements Command.
func (command ActivateKeys) Apply(c *Change) error {
	for name, named := range NamedKeys.List(c.clone()) {
		switch {
		case named.PendingID == 0 || c.getPendingRevision(name, named) > command.Revision:
		case named.IsActivating() || c.format < clustermap.FormatVersion6:
			NamedKeys.Put(c, name, NamedKey{ActiveID: named.PendingID})
		default:
			NamedKeys.Put(c, name, NamedKey{ActiveID: named.PendingID, PendingID: named.PendingID, PreviousID: named.ActiveID})
		}
	}
	return nil
}

// Apply implements Command. The keys stay wrapped as they are, so a leader without a root key can recover them too.
func (command RecoverKeys) Apply(c *Change) error {
	for _, id := range command.RevokedKeyIDs {
		c.revokePrincipal(id)
	}
	c.recoverAccess(command.AccessChanges)
	ids := slices.Sorted(maps.Keys(command.Keys))
	slices.SortStableFunc(ids, func(a, b string) int { return command.Keys[a].CreationTime.Compare(command.Keys[b].CreationTime) })
	for _, id := range ids {
		key := command.Keys[id]
		own := c.getEntry(entryKey{encryptionKeyKind, id})
		if own != nil && own.value.(*EncryptionKey).RewrapCount >= key.RewrapCount {
			continue
		}
		number, err := strconv.ParseUint(id, 16, 64)
		rootKeyID := encryption.GetWrappingKeyID(key.Material)
		if err != nil || rootKeyID == "" {
			return fmt.Errorf("encryption key %.20q has an invalid ID, or is not wrapped", id)
		}
		if own != nil {
			c.recoverRewrap(id, own, key)
			continue
		}
		if EncryptionKeys.putWrapped(c, id, key); NamedKeys.Get(c.base, key.Name) == nil {
			NamedKeys.Put(c, key.Name, NamedKey{PendingID: record.KeyID(number)})
		}
		if c.GetEncryption().RootKeyID == "" { // The control group has lost the start of the encryption too.
			c.replaceRootKey(rootKeyID)
		}
		if state := c.GetEncryption(); !c.IsEncrypting() && c.format >= clustermap.FormatVersion6 {
			state.HasRecoveredKeys = true
			encryptionStates.Put(c, "", state)
		}
	}
	return nil
}

// recoverRewrap replaces own, the entry of the key id, by the later copy held, unless the leader can unwrap only own.
func (c *Change) recoverRewrap(id string, own *entry, held EncryptionKey) {
	state, rootKeyID := c.GetEncryption(), encryption.GetWrappingKeyID(held.Material)
	if !own.isLocked && c.rootKeys.FindKey(rootKeyID) == nil {
		held.Material = c.rootKeys.FindKey(own.rootKeyID).WrapSecret(own.value.(*EncryptionKey).Material, entryKey{encryptionKeyKind, id}.formatSecretPurpose(0))
	} else if own.rootKeyID == state.RootKeyID && rootKeyID != state.RootKeyID && !slices.Contains(state.AbandonedRootKeyIDs, rootKeyID) {
		c.replaceRootKey(rootKeyID) // The control group has lost that change too. The earlier root key may have leaked.
	}
	EncryptionKeys.putWrapped(c, id, held)
}
