package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// Each site has its own keys. So a message has the plain form of each record and body, and says which were encrypted.
// The receiver encrypts every body if it can, and refuses those that were encrypted if it cannot.

// checkConfidential returns an error unless no network can read what is sent to site.
func checkConfidential(site *settings.Site) error {
	for _, text := range site.URLs {
		parsed, err := url.Parse(text)
		if err != nil {
			return err
		}
		if address, _ := netip.ParseAddr(parsed.Hostname()); parsed.Scheme != "https" && !address.IsLoopback() && parsed.Hostname() != "localhost" {
			return fmt.Errorf("an encrypted body travels only over TLS, and site %s has the URL %s; give it https:// URLs with `poolstore site add`", site.Name, text)
		}
	}
	return nil
}

// checkTransport refuses to send the body of an encrypted version without TLS.
func (c *siteClient) checkTransport(request *catalog.MirrorVersions) error {
	if c.transportErr != nil && slices.ContainsFunc(request.Versions, func(version catalog.MirroredVersion) bool { return version.HasBody && version.IsEncrypted }) {
		return c.transportErr
	}
	return nil
}

// selectedKey is the generation that some settings have selected for a choice.
type selectedKey struct {
	choice clustermap.EncryptionChoice
	id     record.KeyID
}

// keyAuthorizer is the catalog.Authorizer of a message. It refuses one whose bodies a node has stored with the keys from before an activation that it had missed.
type keyAuthorizer struct {
	*Service
	arrivalTime time.Time
	selected    map[selectedKey]bool
}

var errKeyReplaced = errors.New("the replica's encryption key was replaced during the message")

// Authorize implements catalog.Authorizer.
func (a *keyAuthorizer) Authorize(ctx context.Context, isOutdated bool) (_ catalog.Grant, revision uint64, _ error) {
	if isOutdated {
		if err := a.config.Agent.ConfirmKey(ctx, "", keyConfirmationTimeout); err != nil {
			return catalog.Grant{}, 0, err
		}
	}
	current := a.config.Agent.GetSettings()
	for key := range a.selected {
		if reference, err := current.SelectKey(key.choice); (err != nil || reference.ID != key.id) && !a.config.Agent.MayUsePreviousKey(ctx, a.arrivalTime, key.choice, key.id) {
			return catalog.Grant{}, 0, errKeyReplaced
		}
	}
	return catalog.Grant{}, current.Revision, nil
}

// selectKey returns this site's key with the name of the version's, or else the default of the bucket.
func (a *keyAuthorizer) selectKey(ctx context.Context, bucketID clustermap.BucketID, version *catalog.MirroredVersion) (encryption.Key, error) {
	if len(a.selected) == 0 && a.config.Agent.MayMissEncryptionStart() {
		if err := a.config.Agent.ConfirmKey(ctx, "", keyConfirmationTimeout); err != nil {
			return encryption.Key{}, err
		}
	}
	current := a.config.Agent.GetSettings()
	var choice clustermap.EncryptionChoice
	if settings.NamedKeys.GetOrZero(current, settings.ParseKeyName(version.KMSKeyID)).ActiveID != 0 {
		choice = clustermap.EncryptionChoice{Algorithm: clustermap.AlgorithmKMS, KMSKeyID: version.KMSKeyID}
	} else if replication := current.GetBucketSummary(bucketID).Replication; replication != nil {
		choice = settings.Buckets.GetOrZero(current, replication.BucketName).Access.Encryption.EncryptionChoice
	}
	reference, err := current.SelectKey(choice)
	if err == nil && version.IsEncrypted && reference.ID == 0 {
		err = fmt.Errorf("version %s is encrypted, and would be stored as plaintext at the replica: %w", version.GetID(), settings.ErrNoEncryption)
	}
	if err != nil {
		return encryption.Key{}, err
	}
	a.selected[selectedKey{choice, reference.ID}] = true
	return a.config.Objects.FindKey(ctx, reference)
}

// receivedBody reads the plain bytes of one version of a message, and returns the bytes to store.
type receivedBody struct {
	*encryption.Encrypter
	version     *catalog.MirroredVersion
	isEncrypted bool
	storedSize  int64
	storedCRC   uint64
}

func (b *receivedBody) Read(dst []byte) (int, error) {
	count, err := b.Encrypter.Read(dst)
	b.storedSize, b.storedCRC = b.storedSize+int64(count), checksum.UpdateCRC64(b.storedCRC, dst[:count])
	return count, err
}

// describeStoredVersion returns the version as this site stores it, if its plain bytes match the checksum of their upload.
func (b *receivedBody) describeStoredVersion() (catalog.MirroredVersion, error) {
	stored := catalog.MirroredVersion{Value: b.version.Value, HasBody: b.version.HasBody}
	if actual, expected := b.GetPlainCRC(b.storedCRC), stored.Value.DecodeSummary().BodyCRC; actual != expected {
		return stored, fmt.Errorf("%w: CRC %016x, expected %016x", objects.ErrCorruptBody, actual, expected)
	}
	if !b.isEncrypted {
		return stored, nil
	}
	decoded, err := stored.Value.Decode()
	b.DescribeBody(&decoded.Immutable, b.storedSize, b.storedCRC)
	if decoded.Size != stored.Value.PlainSize() {
		err = errors.Join(err, objects.ErrIncompleteBody)
	}
	stored.Value = decoded.Encode()
	return stored, err
}

// storeVersions stores the bodies of request, which body has, and applies it if they match the checksums of their uploads.
func (s *Service) storeVersions(ctx context.Context, target catalog.Target, request *catalog.MirrorVersions, body io.Reader) (count int, err error) {
	bodies := make([]*receivedBody, len(request.Versions))
	var readers []io.Reader
	var storedSize int64
	keys := &keyAuthorizer{s, time.Now(), map[selectedKey]bool{}}
	renewing := &renewingReader{Reader: body, Service: s, ctx: ctx, target: target, request: request, readTime: request.ReadTime}
	target.Authorizer, body = keys, renewing
	for index := range request.Versions {
		version := &request.Versions[index]
		if size := version.Value.StoredSize(); version.Value.IsTransformed() {
			return 0, fmt.Errorf("version %s names an encryption key of the other site", version.GetID())
		} else if !version.Value.IsMarker() && (version.HasBody || size == 0) {
			key, err := keys.selectKey(ctx, target.Bucket, version)
			if err != nil {
				return 0, err
			}
			bodies[index] = &receivedBody{Encrypter: key.NewEncrypter(io.LimitReader(body, size)), version: version, isEncrypted: key.ID != 0}
			readers, storedSize = append(readers, bodies[index]), storedSize+key.GetStoredSize(size)
		}
	}
	local := *request
	local.Versions = slices.Clone(request.Versions)
	// Any further byte of body makes it too long.
	err = s.config.Objects.StoreBody(ctx, target, io.MultiReader(append(readers, body)...), storedSize, func(stored catalog.Body) (err error) {
		for index, received := range bodies {
			if received != nil {
				if local.Versions[index], err = received.describeStoredVersion(); err != nil {
					return err
				}
			}
		}
		local.ReadTime = renewing.readTime
		count, err = s.config.Catalog.MirrorVersions(ctx, target, local.Encode(), stored)
		return err
	})
	return count, err
}

// newMirroredVersion returns version as a message carries it.
func newMirroredVersion(version *catalog.Version, hasBody bool) catalog.MirroredVersion {
	return catalog.MirroredVersion{
		Value: encodeMirrored(version), HasBody: hasBody, IsEncrypted: version.IsTransformed(), KMSKeyID: version.Transform.Key.KMSKeyID,
	}
}
