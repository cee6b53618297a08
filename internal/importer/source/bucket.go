package source

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// BucketSettings are the settings that an import copies.
type BucketSettings struct {
	Versioning clustermap.Versioning
	ObjectLock clustermap.ObjectLock
}

type versioningDocument struct {
	XMLName xml.Name `xml:"VersioningConfiguration"`
	Status  string
}

type objectLockDocument struct {
	XMLName           xml.Name
	ObjectLockEnabled string
	DefaultRetention  struct {
		Mode             string
		Days, Years      int
		DefaultEventHold *struct{}
	} `xml:"Rule>DefaultRetention"`
}

// Inspection is what a command finds out about a source before it starts.
type Inspection struct {
	BucketSettings
	IsMinIO bool
	// ObjectAttributes is unknown if the first page of the bucket has no version that the source delivers.
	ObjectAttributes clustermap.OperationSupport
	// EncryptedKey has a version with server-side encryption, or is empty. Only the bucket's first page is examined.
	EncryptedKey string

	server string // the Server header
}

// InspectBucket also checks that the credentials can read all that an import needs. The client must have MaxAttempts.
func (c *Client) InspectBucket(ctx context.Context) (found Inspection, err error) {
	if found.BucketSettings, err = c.ReadSettings(ctx); err != nil {
		return found, err
	}
	page, err := c.listPage(ctx, listingQuery{maxVersions: pageVersions})
	if err != nil {
		return found, fmt.Errorf("list the versions of source bucket %s: %w", c.config.Bucket, err)
	}
	if found.server, found.IsMinIO = page.server, page.isFromMinIO(); len(page.Elements) == 0 {
		return found, nil
	}
	index := slices.IndexFunc(page.Elements, func(element listedVersion) bool { return !element.convert().IsMarker })
	sample := &page.Elements[max(index, 0)]
	version := sample.convert()
	if !version.IsMarker {
		found.ObjectAttributes = c.detectObjectAttributes(ctx, sample.Key, version.ID)
		found.EncryptedKey = c.findEncryptedKey(ctx, &page, sample)
	}
	return found, c.checkPermissions(ctx, sample.Key, version.ID, found.ObjectLock.Enabled)
}

// DetectMinIO reports whether the source is MinIO.
func (c *Client) DetectMinIO(ctx context.Context) (bool, error) {
	page, err := c.listPage(ctx, listingQuery{maxVersions: 1})
	return page.isFromMinIO(), err
}

// findEncryptedKey examines the page's metadata, or sample's headers if the page has none. OpenBody checks each version.
func (c *Client) findEncryptedKey(ctx context.Context, page *listingPage, sample *listedVersion) string {
	if index := slices.IndexFunc(page.Elements, func(element listedVersion) bool { return element.convert().IsEncrypted }); index >= 0 {
		return page.Elements[index].Key
	}
	if sample.UserMetadata == nil {
		header, err := c.getHeader(ctx, newVersionRequest(http.MethodHead, sample.Key, sample.convert().ID))
		if err == nil && describeEncryption(header) != "" {
			return sample.Key
		}
	}
	return ""
}

// ReadSettings returns the bucket's settings.
func (c *Client) ReadSettings(ctx context.Context) (settings BucketSettings, err error) {
	versioning, err := getDocument[versioningDocument](ctx, c, newSubresourceRequest("", "", "versioning"))
	if err != nil {
		return settings, fmt.Errorf("read the versioning of source bucket %s: %w", c.config.Bucket, err)
	}
	index := slices.Index([]string{"", "Enabled", "Suspended"}, versioning.Status)
	if index < 0 {
		return settings, fmt.Errorf("the source's versioning status %q is unknown", versioning.Status)
	}
	settings.Versioning = clustermap.Versioning(index)
	if settings.ObjectLock, err = c.readObjectLock(ctx); err != nil {
		return settings, fmt.Errorf("read the Object Lock configuration of source bucket %s: %w", c.config.Bucket, err)
	}
	return settings, nil
}

func (c *Client) readObjectLock(ctx context.Context) (lock clustermap.ObjectLock, err error) {
	r := newSubresourceRequest("", "", "object-lock")
	r.returnsRefusal = true
	document, err := getDocument[objectLockDocument](ctx, c, r)
	switch answer := getStatusError(err); {
	// A 404 without an error code may be a proxy's. A store that ignores the subresource lists the bucket.
	case answer.status == http.StatusNotFound && answer.Code != "", answer.status == http.StatusNotImplemented,
		document.XMLName.Local == "ListBucketResult":
		return lock, nil
	case err != nil:
		return lock, err
	case document.XMLName.Local != "ObjectLockConfiguration":
		return lock, fmt.Errorf("the source answered with the document %q", document.XMLName.Local)
	case document.DefaultRetention.DefaultEventHold != nil:
		return lock, errors.New("it has a DefaultEventHold, which poolstore cannot apply; remove that at the source")
	}
	rule := document.DefaultRetention
	lock = clustermap.ObjectLock{Enabled: document.ObjectLockEnabled == "Enabled", DefaultDays: rule.Days,
		DefaultYears: rule.Years}
	lock.DefaultMode, err = parseRetentionMode(rule.Mode)
	return lock, err
}

// checkPermissions asks for the tags and locks of one version. Without these permissions
// a store omits the headers without an error, and the import would lose them.
func (c *Client) checkPermissions(ctx context.Context, key, versionID string, hasObjectLock bool) error {
	subresources := []string{"tagging"}
	if hasObjectLock {
		subresources = append(subresources, "retention", "legal-hold")
	}
	for _, subresource := range subresources {
		_, err := getDocument[struct{}](ctx, c, newSubresourceRequest(key, versionID, subresource))
		if getStatusError(err).Code == "AccessDenied" {
			return fmt.Errorf("the source denies this key the %s of its versions, which the import would lose",
				subresource)
		}
	}
	return nil
}
