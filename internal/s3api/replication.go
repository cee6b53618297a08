package s3api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replication"
)

const (
	siteRolePrefix  = "arn:aws:iam::000000000000:role/"
	bucketARNPrefix = "arn:aws:s3:::"
	statusEnabled   = "Enabled"
)

var errNoSuchReplication = apiError{http.StatusNotFound, "ReplicationConfigurationNotFoundError", "The replication configuration was not found."}

// Replicator pairs a bucket with one at another site. *replication.Service implements it.
type Replicator interface {
	Configure(ctx context.Context, bucket *clustermap.Bucket, siteName, destination string, rule clustermap.ReplicationRule) error
	// RemoveConfiguration changes the copy of a bucket that Cluster.UpdateBucket stores.
	RemoveConfiguration(bucket *clustermap.Bucket)
}

type replicationXML struct {
	Role  string               `s3:"required"`
	Rules []replicationRuleXML `xml:"Rule" s3:"required"`
}

type replicationRuleXML struct {
	ID       string `xml:",omitempty"`
	Priority *int
	Prefix   *string
	Filter   *replicationFilterXML
	Status   string `s3:"required"`

	DeleteMarkerReplication, ExistingObjectReplication *replicationStatusXML
	SourceSelectionCriteria                            *ignoredXML

	Destination struct {
		Bucket       string `s3:"required"`
		Account      string `xml:",omitempty"`
		StorageClass string `xml:",omitempty"`

		AccessControlTranslation, EncryptionConfiguration, ReplicationTime, Metrics *ignoredXML
	} `s3:"required"`
}

type replicationFilterXML struct {
	Prefix   string `xml:",omitempty"`
	Tag, And *ignoredXML
}

type replicationStatusXML struct{ Status string }

func (h *Handler) getBucketReplication(r *request) error {
	state := r.bucket.Replication
	if state == nil || !state.Role.IsSending() {
		return errNoSuchReplication
	}
	stored, siteName := state.Rule, state.Peer.ClusterID
	if site := r.settings.FindSite(state.Peer.ClusterID); site != nil {
		siteName = site.Name
	}
	rule := replicationRuleXML{ID: cmp.Or(stored.ID, "replication"), Priority: stored.Priority, Status: statusEnabled}
	rule.Destination.Bucket, rule.Destination.StorageClass = bucketARNPrefix+state.Peer.Name, stored.StorageClass
	if stored.HasFilter {
		rule.Filter = &replicationFilterXML{}
	}
	if stored.HasPrefix {
		rule.Prefix = new("")
	}
	if stored.NamesMarkers {
		rule.DeleteMarkerReplication = &replicationStatusXML{statusEnabled}
	}
	if stored.NamesExistingObjects {
		rule.ExistingObjectReplication = &replicationStatusXML{statusEnabled}
	}
	return r.writeXML("ReplicationConfiguration", replicationXML{siteRolePrefix + siteName, []replicationRuleXML{rule}})
}

// requireAdministrator keeps a bucket's manager from acting with the site's key, on any bucket there. No policy allows that.
func requireAdministrator(r *request) error {
	if _, err := auth.Authorize(r.settings, &auth.Request{Principal: r.identity.Principal, Action: auth.Administer}); err != nil {
		return errAccessDenied.withMessage("A bucket's replication is changed only with an admin key that is not limited to buckets or prefixes.")
	}
	return nil
}

func (h *Handler) putBucketReplication(r *request) error {
	if err := requireAdministrator(r); err != nil {
		return err
	}
	var document replicationXML
	if err := h.readXML(r, maxSmallDocumentBytes, "ReplicationConfiguration", &document); err != nil {
		return err
	}
	if len(document.Rules) != 1 {
		return errNotImplemented.withMessage("A bucket is replicated as a whole, so it has one rule, not %d.", len(document.Rules))
	}
	rule := &document.Rules[0]
	siteName, isSite := strings.CutPrefix(strings.Replace(strings.TrimSpace(document.Role), ":"+ownerID+":", ":000000000000:", 1), siteRolePrefix)
	destination, isBucket := strings.CutPrefix(strings.TrimSpace(rule.Destination.Bucket), bucketARNPrefix)
	if !isSite || !isBucket {
		return errInvalidArgument.withMessage("The Role must be %sSITE, and the destination %sBUCKET.", siteRolePrefix, bucketARNPrefix)
	}
	if err := rule.checkSupported(); err != nil {
		return err
	}
	err := h.replicator.Configure(r.newActorContext(), r.bucket, siteName, destination, clustermap.ReplicationRule{
		ID: rule.ID, Priority: rule.Priority, HasFilter: rule.Filter != nil, HasPrefix: rule.Prefix != nil, StorageClass: rule.Destination.StorageClass,
		NamesMarkers: rule.DeleteMarkerReplication != nil, NamesExistingObjects: rule.ExistingObjectReplication != nil,
	})
	switch {
	case err == nil:
		return r.writeStatus(http.StatusOK)
	case errors.Is(err, replication.ErrSiteUnavailable):
		return errServiceUnavailable.withMessage("The bucket cannot be replicated now: %v.", err)
	case translateError(err) == errInternal:
		return errInvalidRequest.withMessage("The bucket cannot be replicated: %v.", err)
	}
	return err
}

// checkSupported refuses whatever would make the replica differ from the bucket.
func (rule *replicationRuleXML) checkSupported() error {
	isDisabled := func(element *replicationStatusXML) bool { return element != nil && element.Status != statusEnabled }
	destination := &rule.Destination
	switch filter := cmp.Or(rule.Filter, &replicationFilterXML{}); {
	case len(rule.ID) > maxNotificationIDBytes:
		return errInvalidArgument.withMessage("The ID of a rule has at most %d bytes.", maxNotificationIDBytes)
	case rule.Status != statusEnabled:
		return errNotImplemented.withMessage("The rule's Status must be Enabled; DeleteBucketReplication stops the replication.")
	case *filter != replicationFilterXML{} || rule.Prefix != nil && *rule.Prefix != "":
		return errNotImplemented.withMessage("A bucket is replicated as a whole, so the rule's Filter and Prefix must be empty.")
	case isDisabled(rule.DeleteMarkerReplication) || isDisabled(rule.ExistingObjectReplication):
		return errNotImplemented.withMessage("Markers and existing objects are always replicated, so the Status of " +
			"DeleteMarkerReplication and ExistingObjectReplication must be Enabled.")
	case destination.StorageClass != "" && destination.StorageClass != standardStorageClass:
		return errNotImplemented.withMessage("A replica is stored as STANDARD; a lifecycle rule at its site can transition it.")
	case destination.Account != "" && destination.Account != "000000000000" && destination.Account != ownerID:
		return errInvalidArgument.withMessage("The destination's Account must be 000000000000.")
	case cmp.Or(rule.SourceSelectionCriteria, destination.AccessControlTranslation, destination.EncryptionConfiguration,
		destination.ReplicationTime, destination.Metrics) != nil:
		return errNotImplemented.withMessage("SourceSelectionCriteria, AccessControlTranslation, EncryptionConfiguration, ReplicationTime and Metrics are not implemented.")
	}
	return nil
}

// deleteBucketReplication makes a primary, a replica or a quarantine an ordinary bucket. It changes nothing at the other site.
func (h *Handler) deleteBucketReplication(r *request) error {
	if err := requireAdministrator(r); err != nil {
		return err
	}
	return h.updateBucket(r, http.StatusNoContent, func(bucket *clustermap.Bucket) error {
		h.replicator.RemoveConfiguration(bucket)
		return nil
	})
}
