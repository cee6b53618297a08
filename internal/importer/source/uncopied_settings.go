package source

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// SettingEncryption is the name of a bucket's default encryption.
const SettingEncryption = "default encryption"

// UncopiedSetting is a setting that an import does not copy, and that the source bucket has or may have.
type UncopiedSetting struct {
	Name string `json:"name"`
	// ReadError is empty if the bucket has the setting. Otherwise it says why that is unknown.
	ReadError string `json:"read_error,omitempty"`
}

// xmlElement is any XML element.
type xmlElement struct {
	XMLName  xml.Name
	Text     string       `xml:",chardata"`
	Children []xmlElement `xml:",any"`
}

// containsElement reports whether e or one of its descendants matches.
func (e xmlElement) containsElement(matches func(xmlElement) bool) bool {
	return matches(e) || slices.ContainsFunc(e.Children, func(child xmlElement) bool { return child.containsElement(matches) })
}

// settingReader reports whether the body of a successful answer describes a setting other than the default.
type settingReader func(body []byte) (bool, error)

// newXMLSettingReader finds an element whose name ends with nameSuffix, below the root, and that contains text.
func newXMLSettingReader(nameSuffix, text string) settingReader {
	return func(body []byte) (bool, error) {
		var root xmlElement
		if err := xml.Unmarshal(body, &root); err != nil || strings.EqualFold(root.XMLName.Local, "html") {
			return false, fmt.Errorf("the source answered with %.40q", body)
		}
		return slices.ContainsFunc(root.Children, func(child xmlElement) bool {
			return child.containsElement(func(e xmlElement) bool {
				return strings.HasSuffix(e.XMLName.Local, nameSuffix) && strings.Contains(e.Text, text)
			})
		}), nil
	}
}

// readACL ignores the owner's own grant.
func readACL(body []byte) (bool, error) {
	var acl struct {
		XMLName  xml.Name                                 `xml:"AccessControlPolicy"`
		OwnerID  string                                   `xml:"Owner>ID"`
		Grantees []struct{ ID, URI, EmailAddress string } `xml:"AccessControlList>Grant>Grantee"`
	}
	err := xml.Unmarshal(body, &acl)
	for _, grantee := range acl.Grantees {
		if grantee.URI+grantee.EmailAddress != "" || grantee.ID != "" && grantee.ID != acl.OwnerID {
			return true, err
		}
	}
	return false, err
}

func readPolicy(body []byte) (bool, error) {
	var policy map[string]json.RawMessage
	err := json.Unmarshal(body, &policy)
	return len(policy["Statement"]) > len("null"), err
}

func readMinIOQuota(body []byte) (bool, error) {
	var quota struct {
		Quota uint64 `json:"quota"`
		Size  uint64 `json:"size"`
	}
	err := json.Unmarshal(body, &quota)
	return quota.Quota > 0 || quota.Size > 0, err
}

var uncopiedSubresources = []struct {
	name, subresource string
	read              settingReader
}{
	{SettingEncryption, "encryption", newXMLSettingReader("SSEAlgorithm", "")},
	{"policy", "policy", readPolicy},
	{"ACL", "acl", readACL},
	{"public access block", "publicAccessBlock", newXMLSettingReader("", "true")},
	{"object ownership", "ownershipControls", newXMLSettingReader("Rule", "")},
	{"lifecycle rules", "lifecycle", newXMLSettingReader("Rule", "")},
	{"tags", "tagging", newXMLSettingReader("Tag", "")},
	{"CORS rules", "cors", newXMLSettingReader("CORSRule", "")},
	{"notifications", "notification", newXMLSettingReader("Configuration", "")},
	{"replication", "replication", newXMLSettingReader("Rule", "")},
	{"access logging", "logging", newXMLSettingReader("LoggingEnabled", "")},
	{"website", "website", newXMLSettingReader("", "")},
	{"requester pays", "requestPayment", newXMLSettingReader("Payer", "Requester")},
	{"transfer acceleration", "accelerate", newXMLSettingReader("Status", "Enabled")},
	{"inventory reports", "inventory", newXMLSettingReader("InventoryConfiguration", "")},
	{"request metrics", "metrics", newXMLSettingReader("MetricsConfiguration", "")},
	{"storage class analysis", "analytics", newXMLSettingReader("AnalyticsConfiguration", "")},
	{"intelligent tiering", "intelligent-tiering", newXMLSettingReader("IntelligentTieringConfiguration", "")},
	{"MFA delete", "versioning", newXMLSettingReader("Delete", "Enabled")},
	{"prefixes excluded from versioning", "versioning", newXMLSettingReader("ExcludedPrefixes", "")},
	{"directories excluded from versioning", "versioning", newXMLSettingReader("ExcludeFolders", "true")},
}

// ListUncopiedSettings asks for each setting that an import does not copy. The client must have MaxAttempts.
// S3 has no request for a quota, so only that of MinIO is read, from its admin API.
func (c *Client) ListUncopiedSettings(ctx context.Context, inspection *Inspection) []UncopiedSetting {
	found := make([]UncopiedSetting, len(uncopiedSubresources)+1)
	var group errgroup.Group
	findSetting := func(index int, name string, r *request, read settingReader) {
		group.Go(func() error {
			if isSet, err := c.readSetting(ctx, r, read); err != nil {
				found[index] = UncopiedSetting{name, fmt.Sprintf("%.300v", err)}
			} else if isSet {
				found[index].Name = name
			}
			return nil
		})
	}
	for index, setting := range uncopiedSubresources {
		findSetting(index, setting.name, newSubresourceRequest("", "", setting.subresource), setting.read)
	}
	if inspection.IsMinIO {
		r := &request{method: http.MethodGet, path: "/minio/admin/v3/get-bucket-quota", query: url.Values{"bucket": {c.config.Bucket}}}
		findSetting(len(found)-1, "quota", r, readMinIOQuota)
	} else if server := inspection.server; server != "AmazonS3" && server != "poolstore" {
		found[len(found)-1] = UncopiedSetting{"quota", "S3 has no request for it"}
	}
	_ = group.Wait() // no goroutine returns an error
	return slices.DeleteFunc(found, func(setting UncopiedSetting) bool { return setting.Name == "" })
}

// readSetting returns false if the store says that the bucket has no such setting, or does not know the request.
func (c *Client) readSetting(ctx context.Context, r *request, read settingReader) (bool, error) {
	var body []byte
	r.returnsRefusal = true
	err := c.call(ctx, r, func(response *http.Response) (err error) {
		body, err = readBody(response, maxDocumentBytes)
		return err
	})
	var root struct{ XMLName xml.Name }
	_ = xml.Unmarshal(body, &root) // a policy is JSON
	switch answer := getStatusError(err); {
	// A 404 without an error code may be a proxy's. A store that ignores the subresource lists the bucket.
	case answer.status == http.StatusNotFound && answer.Code != "" && answer.isPermanent(), answer.status == http.StatusNotImplemented,
		answer.Code == "MethodNotAllowed", root.XMLName.Local == "ListBucketResult", err == nil && len(body) == 0:
		return false, nil
	case err != nil:
		return false, err
	}
	return read(body)
}
