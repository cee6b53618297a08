package settings

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/knownissue"
)

func generateRootKey(t *testing.T) *encryption.RootKey {
	key, err := encryption.ParseRootKey(encryption.GenerateRootKey())
	require.NoError(t, err)
	return key
}

func applyToSettings(base *Settings, commands ...Command) (*Settings, error) {
	change := base.BeginChange(clustermap.FormatVersion5)
	for _, command := range commands {
		if err := command.Apply(change); err != nil {
			return nil, err
		}
	}
	return change.Commit()
}

func mustApplyToSettings(t *testing.T, base *Settings, commands ...Command) *Settings {
	next, err := applyToSettings(base, commands...)
	require.NoError(t, err)
	return next
}

// reloadWithRootKeys returns s as a node reads it from its drive.
func reloadWithRootKeys(t *testing.T, s *Settings, current, previous *encryption.RootKey) *Settings {
	encoded, err := s.MarshalJSON()
	require.NoError(t, err)
	loaded := new(Settings)
	require.NoError(t, loaded.UnmarshalJSON(encoded))
	if current == nil {
		return loaded
	}
	return loaded.WithRootKeys(&encryption.RootKeys{Current: current, Previous: previous})
}

func newReadKey(index int) Command {
	return CreateKey{clustermap.AccessKey{ID: fmt.Sprint("key-", index), Secret: fmt.Sprint("secret-of-", index), Permission: clustermap.PermissionRead}}
}

func buildEncryptingSettings(t *testing.T, rootKey *encryption.RootKey, keyCount int) *Settings {
	s := mustApplyToSettings(t, new(Settings).WithRootKeys(&encryption.RootKeys{Current: rootKey}), RotateKeys{})
	for index := range keyCount {
		s = mustApplyToSettings(t, s, newReadKey(index))
	}
	return mustApplyToSettings(t, s, ActivateKeys{Revision: s.Revision})
}

func TestRootKeyIsReplacedInBatches(t *testing.T) {
	defer func(original int) { rewrapBatchBytes = original }(rewrapBatchBytes)
	rewrapBatchBytes = 1000
	first, second := generateRootKey(t), generateRootKey(t)
	original := buildEncryptingSettings(t, first, 20)
	reference, err := original.SelectKey(clustermap.EncryptionChoice{})
	require.NoError(t, err)
	expectedKey, err := original.FindKey(reference)
	require.NoError(t, err)

	s := mustApplyToSettings(t, reloadWithRootKeys(t, original, second, first), RotateKeys{})
	require.ErrorContains(t, reloadWithRootKeys(t, s, second, nil).CheckRootKey(), string(first.GetID())+"; restart it with that key in --previous")
	_, err = applyToSettings(reloadWithRootKeys(t, s, first, second), RotateKeys{})
	require.ErrorContains(t, err, "still rewrapping")
	for s.CheckRootKey() == nil && reloadWithRootKeys(t, s, second, nil).CheckRootKey() != nil {
		require.Zero(t, s.GetEncryption().RewrapRevision)
		s = mustApplyToSettings(t, s, RewrapSecrets{})
		rewrapBatchBytes = 1 // The bodies' keys then get a batch of their own.
	}

	// A leader without the previous root key cannot rewrap the last key, and a later one does.
	s = mustApplyToSettings(t, reloadWithRootKeys(t, s, second, nil), RewrapSecrets{})
	require.Error(t, s.CheckEveryKey())
	require.False(t, s.NeedsRewrap())
	require.Equal(t, []encryption.RootKeyID{first.GetID()}, s.ListOtherRootKeyIDs())
	s = mustApplyToSettings(t, reloadWithRootKeys(t, s, second, first), RewrapSecrets{})
	require.Equal(t, s.Revision, s.GetEncryption().RewrapRevision)

	s = reloadWithRootKeys(t, s, second, nil)
	require.NoError(t, s.CheckEveryKey())
	require.Equal(t, "secret-of-19", s.GetKey("key-19").Secret)
	actualKey, err := s.FindKey(reference)
	require.NoError(t, err)
	require.Equal(t, expectedKey, actualKey)
	require.NoError(t, s.CheckAuthorization("key-19", "", &BucketSummary{}, original.Revision))
}

func TestLeaderWithoutTheRootKeyStoresNoPlainSecret(t *testing.T) {
	rootKey := generateRootKey(t)
	unlocked := buildEncryptingSettings(t, rootKey, 2)
	locked := reloadWithRootKeys(t, unlocked, nil, nil)
	for _, command := range []Command{newReadKey(2), CreateEncryptionKey{Name: "studio"}, RotateKeys{}} {
		_, err := applyToSettings(locked, command)
		require.ErrorIs(t, err, encryption.ErrRootKeyMissing, "%T", command)
	}
	change := locked.BeginChange(clustermap.FormatVersion5)
	edited := *locked.GetKey("key-0")
	edited.Permission = clustermap.PermissionWrite
	change.PutKey(edited)
	require.NoError(t, RevokeKey{ID: "key-1"}.Apply(change))
	next, err := change.Commit()
	require.NoError(t, err)
	require.Equal(t, "secret-of-0", reloadWithRootKeys(t, next, rootKey, nil).GetKey("key-0").Secret)

	// A secret in the wrapped form would lock every node.
	for _, base := range []*Settings{unlocked, new(Settings)} {
		_, err = applyToSettings(base, AddTier{clustermap.Tier{Name: "COLD", Endpoint: "http://tier", Bucket: "b", AccessKey: "a", SecretKey: edited.Secret}})
		require.ErrorContains(t, err, "control character")
	}
}

func TestRootKeyStaysReplaceableAtTheLimitOfGenerations(t *testing.T) {
	defer func(original int) { maxGenerations = original }(maxGenerations)
	maxGenerations = 2
	first, second := generateRootKey(t), generateRootKey(t)
	s := mustApplyToSettings(t, buildEncryptingSettings(t, first, 1), RotateKeys{})
	for _, command := range []Command{RotateKeys{}, CreateEncryptionKey{Name: "studio"}} {
		_, err := applyToSettings(s, command)
		require.ErrorContains(t, err, "maximum of 2")
	}
	s = mustApplyToSettings(t, reloadWithRootKeys(t, s, second, first), RotateKeys{})
	require.NoError(t, reloadWithRootKeys(t, s, second, nil).CheckEveryKey())
}

func TestKeysAreRecoveredIntoSettingsFromBeforeTheEncryption(t *testing.T) {
	rootKey := generateRootKey(t)
	lost := buildEncryptingSettings(t, rootKey, 0)
	reference, err := lost.SelectKey(clustermap.EncryptionChoice{})
	require.NoError(t, err)
	set, err := new(Settings).ApplyEncoded(lost.BuildSetDelta(Version{}).Encode())
	require.NoError(t, err)
	s := mustApplyToSettings(t, new(Settings), newReadKey(0))
	require.ErrorIs(t, set.CheckKeysPreserved(s), ErrKeysDropped)
	s = mustApplyToSettings(t, s, RecoverKeys{Keys: set.ListWrappedKeys()})
	require.NoError(t, set.CheckKeysPreserved(s))
	s = mustApplyToSettings(t, reloadWithRootKeys(t, s, rootKey, nil), RewrapSecrets{}, ActivateKeys{Revision: s.Revision})
	require.True(t, s.IsEncrypting())
	require.Error(t, reloadWithRootKeys(t, s, nil, nil).CheckRootKey())
	_, err = s.FindKey(reference)
	require.NoError(t, err)
}

func TestLostSecretsAreReplacedInBatches(t *testing.T) {
	defer func(original int) { rewrapBatchBytes = original }(rewrapBatchBytes)
	rewrapBatchBytes = 1000
	s, batchCount := reloadWithRootKeys(t, buildEncryptingSettings(t, generateRootKey(t), 20), generateRootKey(t), nil), 0
	for ; s.CheckRootKey() != nil; batchCount++ {
		s = mustApplyToSettings(t, s, AbandonRootKeys{})
	}
	require.Greater(t, batchCount, 1)
	require.NoError(t, s.CheckEveryKey())
	require.Equal(t, 2, EncryptionKeys.Count(s))
}

func FuzzParseKeyName(f *testing.F) {
	f.Add(KeyARNPrefix + "studio")
	f.Add(KeyARNPrefix)
	f.Fuzz(func(t *testing.T, kmsKeyID string) {
		require.Equal(t, kmsKeyID == "", ParseKeyName(kmsKeyID) == "", "only an absent ID may select the default key")
	})
}

func applyAtNewestFormat(t *testing.T, base *Settings, command Command) *Settings {
	return commitAtNewestFormat(t, base, func(c *Change) { require.NoError(t, command.Apply(c)) })
}

func copyToSet(t *testing.T, s *Settings) *Settings {
	set, err := new(Settings).ApplyEncoded(s.BuildSetDelta(Version{}).Encode())
	require.NoError(t, err)
	return set
}

func TestRecoveryKeepsTheKeysThatALaterRootKeyHasWrapped(t *testing.T) {
	first, second := generateRootKey(t), generateRootKey(t)
	original := buildEncryptingSettings(t, first, 1)
	reference, err := original.SelectKey(clustermap.EncryptionChoice{})
	require.NoError(t, err)
	rotated := applyAtNewestFormat(t, reloadWithRootKeys(t, original, second, first), RotateKeys{})
	set := copyToSet(t, rotated)
	require.NoError(t, copyToSet(t, original).CheckKeysPreserved(rotated))

	for name, rootKeys := range map[string][2]*encryption.RootKey{"none": {}, "second": {second}, "both": {second, first}} {
		s := reloadWithRootKeys(t, original, rootKeys[0], rootKeys[1])
		newGeneration := set.ListWrappedKeys()
		delete(newGeneration, reference.ID.String())
		s = applyAtNewestFormat(t, s, RecoverKeys{Keys: newGeneration})
		require.ErrorIs(t, set.CheckKeysPreserved(s), ErrKeysDropped, name)
		s = applyAtNewestFormat(t, s, RecoverKeys{Keys: set.ListWrappedKeys()})
		s = applyAtNewestFormat(t, s, RecoverKeys{Keys: copyToSet(t, original).ListWrappedKeys()}) // of a set that has missed the rotation
		s = applyAtNewestFormat(t, s, RewrapSecrets{})
		require.NoError(t, set.CheckKeysPreserved(s), name)
		require.Equal(t, second.GetID(), s.GetEncryption().RootKeyID, name)
		require.Equal(t, first.GetID(), s.GetEncryption().PreviousRootKeyID, name)
		_, err = reloadWithRootKeys(t, s, second, nil).FindKey(reference)
		require.NoError(t, err, name)
	}

	s := applyAtNewestFormat(t, original, RecoverKeys{Keys: set.ListWrappedKeys()})
	require.NoError(t, set.CheckKeysPreserved(s))
	_, err = s.FindKey(reference)
	require.NoError(t, err, "a leader that has only the first root key keeps the copy that it can unwrap")
}

func TestNoBodyIsPlainOnceAKeyIsRecovered(t *testing.T) {
	rootKey := generateRootKey(t)
	held := RecoverKeys{Keys: copyToSet(t, buildEncryptingSettings(t, rootKey, 0)).ListWrappedKeys()}
	plain := reloadWithRootKeys(t, mustApplyToSettings(t, new(Settings), newReadKey(0)), rootKey, nil)
	for _, base := range []*Settings{plain, applyAtNewestFormat(t, plain, RotateKeys{})} {
		s := applyAtNewestFormat(t, base, held)
		_, err := s.SelectKey(clustermap.EncryptionChoice{})
		require.ErrorIs(t, err, ErrKeyPending)
		s = applyAtNewestFormat(t, applyAtNewestFormat(t, s, RewrapSecrets{}), ActivateKeys{Revision: s.Revision})
		require.False(t, s.AllowsPreviousKey(clustermap.EncryptionChoice{}, 0))
	}
}

func TestFoundRootKeyIsNeededUntilItsRewrapIsStored(t *testing.T) {
	lost, next := generateRootKey(t), generateRootKey(t)
	s := mustApplyToSettings(t, reloadWithRootKeys(t, buildEncryptingSettings(t, lost, 1), next, nil), AbandonRootKeys{}, RewrapSecrets{})
	s = mustApplyToSettings(t, reloadWithRootKeys(t, s, next, lost), RewrapSecrets{})
	require.Equal(t, lost.GetID(), s.GetEncryption().PreviousRootKeyID)
	require.Equal(t, s.Revision, s.GetReleaseRevision())
	require.Empty(t, mustApplyToSettings(t, s, ReleasePreviousRootKey{Revision: s.Revision}).GetEncryption().PreviousRootKeyID)
}

func TestKnownIssueSetAcceptsKeysFromBeforeARewrapAtFormatVersion5(t *testing.T) {
	first, second := generateRootKey(t), generateRootKey(t)
	original := buildEncryptingSettings(t, first, 1)
	rotation := reloadWithRootKeys(t, original, second, first).BeginChange(clustermap.FormatVersion5)
	require.NoError(t, RotateKeys{}.Apply(rotation))
	rotated, err := rotation.Commit()
	require.NoError(t, err)
	newGeneration := copyToSet(t, rotated).ListWrappedKeys()
	for id := range copyToSet(t, original).ListWrappedKeys() {
		delete(newGeneration, id)
	}
	recovered := applyAtNewestFormat(t, reloadWithRootKeys(t, original, second, nil), RecoverKeys{Keys: newGeneration})
	var violation error
	if copyToSet(t, rotated).CheckKeysPreserved(recovered) == nil {
		violation = errors.New("a set replaces its rewrapped key by a copy that only the previous root key unwraps")
	}
	knownissue.ExpectFailure(t, "bug-recoveries-lost-encryption-state.md", violation)
}
