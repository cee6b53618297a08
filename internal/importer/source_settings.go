package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/settings"
)

// sourceReport is what a command has found out about the source bucket.
type sourceReport struct {
	source.Inspection
	uncopied []source.UncopiedSetting
}

// inspectSource takes a nil target if the importing bucket does not exist yet. It reads the settings that are not copied only if readsUncopied is set.
func (s *Service) inspectSource(
	ctx context.Context, store clustermap.ImportSource, target *clustermap.Bucket, readsUncopied bool,
) (report sourceReport, err error) {
	client, err := source.NewClient(source.Config{
		ImportSource: store, ConnectionCount: commandConnections, MaxAttempts: commandAttempts, Transport: s.config.SourceTransport,
		TargetImportID: cmp.Or(target, &clustermap.Bucket{}).GetImportID(),
	})
	if err != nil {
		return report, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if report.Inspection, err = client.InspectBucket(ctx); err != nil {
		return report, fmt.Errorf("the source is not usable: %v; check its URL, region, bucket and credentials", err)
	}
	if readsUncopied {
		report.uncopied = client.ListUncopiedSettings(ctx, &report.Inspection)
	}
	return report, nil
}

// allowsEncryptedVersions reports whether a pass may copy what its source stores encrypted. Both the start and
// the copy of each version ask it. A cluster that encrypts never stops that.
func (s *Service) allowsEncryptedVersions(options *clustermap.ImportOptions) bool {
	return options.AcceptsPlaintext || s.config.Agent.GetSettings().IsEncrypting()
}

// selectKey returns the key for the next versions of a bucket, which is that of its default encryption.
func (s *Service) selectKey(ctx context.Context, bucketName string) (encryption.Key, error) {
	// No set fences the cluster's own writes.
	if err := s.config.Agent.ConfirmKey(ctx, "", control.KeyConfirmationTimeout); err != nil {
		return encryption.Key{}, err
	}
	current := s.config.Agent.GetSettings()
	reference, err := current.SelectKey(settings.Buckets.GetOrZero(current, bucketName).Access.Encryption.EncryptionChoice)
	if err != nil {
		return encryption.Key{}, err
	}
	return s.config.Objects.FindKey(ctx, reference)
}

// checkSettings refuses a pass that would remove the source's encryption, or copy a default retention that S3 refuses here.
func (r *sourceReport) checkSettings(options *clustermap.ImportOptions, allowsEncrypted bool) error {
	const advice = "and poolstore would store its versions as plaintext; give the cluster a root key, or pass --accept-plaintext"
	switch lock, bucket := r.ObjectLock, options.Source.Bucket; {
	case lock.DefaultYears > clustermap.MaxRetentionYears || lock.DefaultDays > 365*clustermap.MaxRetentionYears:
		return fmt.Errorf("source bucket %s has a default retention of %d years and %d days, and the limit here is %d years; "+
			"lower that default at the source, which changes no existing version", bucket, lock.DefaultYears, lock.DefaultDays,
			clustermap.MaxRetentionYears)
	case allowsEncrypted:
	case slices.Contains(r.uncopied, source.UncopiedSetting{Name: source.SettingEncryption}):
		return fmt.Errorf("source bucket %s has default encryption, %s", bucket, advice)
	case r.EncryptedKey != "":
		return fmt.Errorf("key %q of source bucket %s is encrypted, %s", r.EncryptedKey, bucket, advice)
	}
	return nil
}

func (s *Service) hasFormatVersion5() bool {
	return s.config.Agent.GetMap().GetFormatVersion() >= clustermap.FormatVersion5
}

// checkFormatVersion5 refuses a feature that would store what the previous release cannot read.
func (s *Service) checkFormatVersion5(feature string) error {
	if s.hasFormatVersion5() {
		return nil
	}
	return fmt.Errorf("%s needs cluster format version %d; run `poolstore cluster upgrade`", feature, clustermap.FormatVersion5)
}
