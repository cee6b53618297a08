package s3api

import (
	"net/http"
	"strings"

	"github.com/poolstore/poolstore/internal/iam"
)

// refuseUnsupportedProtections fails a request that asks for a protection or an access
// grant that poolstore lacks, because ignoring it would mislead the client.
func refuseUnsupportedProtections(method string, header http.Header) error {
	for name, values := range header {
		feature, isAmzHeader := strings.CutPrefix(name, "X-Amz-")
		if !isAmzHeader {
			continue
		}
		switch value := strings.Join(values, ","); {
		case strings.HasPrefix(feature, "Server-Side-Encryption"), strings.HasPrefix(feature, "Copy-Source-Server-Side-Encryption"):
			if err := checkEncryptionHeader(method, name); err != nil {
				return err
			}
		case strings.HasPrefix(feature, "Grant-"):
			return errACLNotSupported
		case feature == "Acl":
			if err := checkCannedACL(value); err != nil {
				return err
			}
		case feature == "Mfa", feature == "Write-Offset-Bytes",
			feature == "Bucket-Namespace" && value != "global" && value != "",
			feature == "Object-Ownership" && value != ownershipEnforced,
			strings.HasPrefix(feature, "Object-Lock-") && name != lockModeHeader && name != retainUntilHeader && name != legalHoldHeader:
			return errNotImplemented.withMessage("The header %s is not implemented.", strings.ToLower(name))
		case (feature == "Expected-Bucket-Owner" || feature == "Source-Expected-Bucket-Owner") && value != ownerID && value != iam.AccountID:
			return errAccessDenied.withMessage("The bucket's owner is %q, not %q.", iam.AccountID, value)
		}
	}
	return nil
}

// checkCannedACL accepts the canned ACLs that grant nothing beyond the single owner's access.
func checkCannedACL(acl string) error {
	switch acl {
	case "", "private", "bucket-owner-read", "bucket-owner-full-control":
		return nil
	case "public-read", "public-read-write", "authenticated-read", "aws-exec-read", "log-delivery-write":
		return errACLNotSupported
	}
	return errInvalidArgument.withMessage("%q is not a canned ACL.", acl)
}

type accessControlPolicyXML struct {
	Owner             ownerXML
	AccessControlList grantListXML
}

type grantListXML struct{ Grant []grantXML }

type grantXML struct {
	Grantee    granteeXML
	Permission string
}

type granteeXML struct {
	Namespace string `xml:"xmlns:xsi,attr"`
	Type      string `xml:"xsi:type,attr"`
	ownerXML
	URI, EmailAddress string `xml:",omitempty"`
}

// getACL returns the only ACL that a bucket or an object can have.
func (h *Handler) getACL(r *request) error {
	if err := h.checkACLTarget(r); err != nil {
		return err
	}
	grantee := granteeXML{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", newOwnerXML(), "", ""}
	return r.writeXML("AccessControlPolicy",
		accessControlPolicyXML{newOwnerXML(), grantListXML{[]grantXML{{grantee, "FULL_CONTROL"}}}})
}

// putACL succeeds only if the requested ACL equals the one that getACL returns.
func (h *Handler) putACL(r *request) error {
	content, err := h.readDocument(r, maxSmallDocumentBytes)
	if err != nil {
		return err
	}
	if r.getHeader("X-Amz-Acl") == "" || len(content) > 0 {
		var policy accessControlPolicyXML
		if err := decodeXML(content, "AccessControlPolicy", &policy); err != nil {
			return err
		}
		grants := policy.AccessControlList.Grant
		if len(grants) != 1 || grants[0].Grantee.ID != ownerID || grants[0].Permission != "FULL_CONTROL" {
			return errACLNotSupported
		}
	}
	if err := h.checkACLTarget(r); err != nil {
		return err
	}
	return r.writeStatus(http.StatusOK)
}

func (h *Handler) checkACLTarget(r *request) (err error) {
	if r.key != "" {
		_, err = h.findRequestedVersion(r)
	}
	return err
}
