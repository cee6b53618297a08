package s3api

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/iam"
)

func (h *Handler) listBuckets(r *request) error {
	type bucketXML struct{ Name, CreationDate, BucketRegion string }
	var result struct {
		Owner             ownerXML
		Buckets           struct{ Bucket []bucketXML }
		ContinuationToken string `xml:",omitempty"`
		Prefix            string `xml:",omitempty"`
	}
	result.Owner, result.Prefix = newOwnerXML(), r.query.Get("prefix")
	maxBuckets, err := parseCount("max-buckets", r.query.Get("max-buckets"), maxListedBuckets)
	if err != nil || maxBuckets < 1 || maxBuckets > maxListedBuckets {
		return errInvalidArgument.withMessage("max-buckets must be an integer from 1 to %d.", maxListedBuckets)
	}
	region := r.query.Get("bucket-region")
	var buckets []bucketXML
	for name, bucket := range r.settings.ListBuckets() {
		if name <= r.query.Get("continuation-token") || !strings.HasPrefix(name, result.Prefix) || region != "" && region != h.region ||
			name == clustermap.KeyListBucket || !auth.CanSeeBucket(r.settings, r.identity.Principal, name) {
			continue
		}
		if len(buckets) == maxBuckets {
			result.ContinuationToken = buckets[maxBuckets-1].Name
			break
		}
		buckets = append(buckets, bucketXML{name, bucket.CreationTime.UTC().Format(xmlTimeLayout), h.region})
	}
	result.Buckets.Bucket = buckets
	return r.writeXML("ListAllMyBucketsResult", &result)
}

// newActorContext returns the context of a bucket change, with which the control leader checks the authorization again.
func (r *request) newActorContext() context.Context {
	return control.WithAuthorizer(control.WithActor(r.Context(), r.identity.GetName()), &r.access)
}

func (h *Handler) createBucket(r *request) error {
	if !clustermap.IsValidBucketName(r.bucketName) {
		return errInvalidBucketName
	}
	content, err := h.readDocument(r, maxSmallDocumentBytes)
	if err != nil {
		return err
	}
	// rclone sends CreateBucket before it uploads, so the append permission suffices to get this answer.
	if r.settings.GetBucket(r.bucketName) != nil {
		return errBucketAlreadyOwned
	}
	if err := r.access.require(r.Context(), manageBucket(iam.CreateBucket)); err != nil {
		return err
	}
	// authorizeRequest has waited for the control leader only for optionalSyncTimeout.
	if !r.settingsAreCurrent && h.syncSettings(r, syncTimeout-optionalSyncTimeout) != nil {
		return errServiceUnavailable.withMessage("The control group is unavailable; retry the request.")
	}
	var configuration struct {
		LocationConstraint string
		Tags               tagSetXML
	}
	if len(content) > 0 {
		if err := decodeXML(content, "CreateBucketConfiguration", &configuration); err != nil {
			return err
		}
	}
	if location := configuration.LocationConstraint; location != "" && location != h.region {
		return errInvalidLocation.withMessage("The location constraint %q differs from this cluster's region %q.", location, h.region)
	}
	bucket := clustermap.Bucket{Name: r.bucketName, CreationTime: h.now()}
	if bucket.Tags, err = convertTags(configuration.Tags.Tag, maxBucketTags); err != nil {
		return err
	}
	if bucket.ObjectLock.Enabled, err = parseBooleanHeader(r, "X-Amz-Bucket-Object-Lock-Enabled"); err != nil {
		return err
	}
	if bucket.ObjectLock.Enabled {
		bucket.Versioning = clustermap.VersioningEnabled
	}
	if err := r.authorizeBucketSettings(&bucket); err != nil {
		return err
	}
	if err := h.cluster.CreateBucket(r.newActorContext(), bucket); err != nil {
		return err
	}
	r.setHeader("Location", "/"+r.bucketName)
	return r.writeStatus(http.StatusOK)
}

// authorizeBucketSettings requires, as AWS does, the actions that would give an existing bucket the settings of a new one.
func (r *request) authorizeBucketSettings(bucket *clustermap.Bucket) (err error) {
	if len(bucket.Tags) > 0 {
		err = r.access.require(r.Context(), manageBucket(iam.PutBucketTagging))
	}
	for _, name := range []iam.Action{iam.PutBucketObjectLockConfiguration, iam.PutBucketVersioning} {
		if err == nil && bucket.ObjectLock.Enabled {
			err = r.access.require(r.Context(), manageBucket(name))
		}
	}
	return err
}

func (h *Handler) headBucket(r *request) error {
	r.setHeader("X-Amz-Bucket-Region", h.region)
	return r.writeStatus(http.StatusOK)
}

func (h *Handler) deleteBucket(r *request) error {
	if err := h.cluster.DeleteBucket(r.newActorContext(), r.bucketName, r.bucket.ID); err != nil {
		return err
	}
	return r.writeStatus(http.StatusNoContent)
}

func (h *Handler) getBucketLocation(r *request) error {
	if h.region == defaultRegion {
		return r.writeXML("LocationConstraint", "")
	}
	return r.writeXML("LocationConstraint", h.region)
}

// updateBucket changes the request's bucket and responds with status. update may run more than once.
func (h *Handler) updateBucket(r *request, status int, update func(*clustermap.Bucket) error) error {
	err := h.cluster.UpdateBucket(r.newActorContext(), r.bucketName, func(bucket *clustermap.Bucket) error {
		if bucket.ID != r.bucket.ID { // the request's bucket was deleted, and its name was used again
			return errNoSuchBucket
		}
		versioning, lock := bucket.Versioning, bucket.ObjectLock
		err := update(bucket)
		if err == nil && bucket.IsImporting() && (bucket.Versioning != versioning || bucket.ObjectLock != lock) {
			return errInvalidBucketState.withMessage("Each pass of the bucket's import copies the source's versioning " +
				"and Object Lock settings; change them after `poolstore import finish`.")
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.writeStatus(status)
}

type versioningXML struct {
	Status    string `xml:",omitempty"`
	MfaDelete string `xml:",omitempty"`
}

var versioningNames = []string{clustermap.VersioningEnabled: "Enabled", clustermap.VersioningSuspended: "Suspended"}

func (h *Handler) getBucketVersioning(r *request) error {
	document := versioningXML{Status: versioningNames[r.bucket.Versioning]}
	if r.bucket.HasMFADeleteSetting {
		document.MfaDelete = "Disabled"
	}
	return r.writeXML("VersioningConfiguration", document)
}

func (h *Handler) putBucketVersioning(r *request) error {
	var document versioningXML
	if err := h.readXML(r, maxSmallDocumentBytes, "VersioningConfiguration", &document); err != nil {
		return err
	}
	if document.MfaDelete != "" && document.MfaDelete != "Disabled" {
		return errNotImplemented.withMessage("MFA delete is not implemented.")
	}
	r.notes.detail = "status=" + document.Status
	index := slices.Index(versioningNames, document.Status)
	if index <= 0 {
		return errMalformedXML.withMessage("Status must be Enabled or Suspended, not %q.", document.Status)
	}
	return h.updateBucket(r, http.StatusOK, func(bucket *clustermap.Bucket) error {
		bucket.Versioning = clustermap.Versioning(index)
		bucket.HasMFADeleteSetting = bucket.HasMFADeleteSetting || document.MfaDelete != ""
		if bucket.ObjectLock.Enabled && bucket.Versioning != clustermap.VersioningEnabled {
			// Terraform matches this text of AWS when it destroys a bucket.
			return errInvalidBucketState.withMessage(
				"An Object Lock configuration is present on this bucket, so the versioning state cannot be changed.")
		}
		return nil
	})
}
