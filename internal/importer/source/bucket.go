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

// InspectBucket returns the bucket's settings, after checking that the credentials can read all that
// an import needs. The client must have MaxAttempts.
func (c *Client) InspectBucket(ctx context.Context) (BucketSettings, error) {
	settings, err := c.ReadSettings(ctx)
	if err != nil {
		return settings, err
	}
	return settings, c.checkPermissions(ctx, settings.ObjectLock.Enabled)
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
func (c *Client) checkPermissions(ctx context.Context, hasObjectLock bool) error {
	key, versionID, err := c.findAnyVersion(ctx)
	if err != nil || key == "" {
		return err
	}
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

// findAnyVersion returns an empty key if the first page of the bucket is empty. It prefers a version to a marker.
func (c *Client) findAnyVersion(ctx context.Context) (key, versionID string, err error) {
	page, err := c.listPage(ctx, listingQuery{maxVersions: pageVersions})
	if err != nil {
		return "", "", fmt.Errorf("list the versions of source bucket %s: %w", c.config.Bucket, err)
	}
	for index := range page.Elements {
		version := page.Elements[index].convert()
		if key, versionID = page.Elements[index].Key, version.ID; !version.IsMarker {
			break
		}
	}
	return key, versionID, nil
}
