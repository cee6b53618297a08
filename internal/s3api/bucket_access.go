package s3api

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

const ownershipEnforced = "BucketOwnerEnforced"

var (
	errMalformedPolicy     = apiError{status: http.StatusBadRequest, code: "MalformedPolicy"}
	errNoPublicAccessBlock = apiError{http.StatusNotFound, "NoSuchPublicAccessBlockConfiguration", "The bucket has no public access block."}
	errNoOwnershipControls = apiError{http.StatusNotFound, "OwnershipControlsNotFoundError", "The bucket has no ownership controls."}
)

func (h *Handler) updateBucketAccess(r *request, status int, update func(*clustermap.BucketAccess)) error {
	return h.updateBucket(r, status, func(bucket *clustermap.Bucket) error {
		update(&bucket.Access)
		return nil
	})
}

func (h *Handler) getBucketPolicy(r *request) error {
	text := r.bucket.Access.Policy.GetText()
	if text == "" {
		return errNoSuchBucketPolicy
	}
	r.setHeader("Content-Type", "application/json")
	r.setHeader("Content-Length", strconv.Itoa(len(text)))
	r.startResponse(http.StatusOK)
	_, err := r.Write([]byte(text))
	return err
}

func (h *Handler) putBucketPolicy(r *request) error {
	removesOwnAccess, err := parseBooleanHeader(r, "X-Amz-Confirm-Remove-Self-Bucket-Access")
	if err != nil {
		return err
	}
	if removesOwnAccess {
		return errNotImplemented.withMessage("x-amz-confirm-remove-self-bucket-access is not implemented: an admin key can always change a policy.")
	}
	content, err := h.readDocument(r, iam.MaxTextBytes)
	if err != nil {
		return err
	}
	policy, err := parseBucketPolicy(r.settings, r.bucketName, string(content))
	if err != nil {
		return err
	}
	r.notes.detail = "public=" + strconv.FormatBool(policy.IsPublic())
	return h.updateBucket(r, http.StatusNoContent, func(bucket *clustermap.Bucket) error {
		if policy.IsPublic() && bucket.Access.GetPublicAccessBlock().BlockPublicPolicy {
			return errAccessDenied.withMessage("The policy is public, and the bucket's public access block has BlockPublicPolicy. "+
				"To allow it, run 'poolstore bucket public-access allow %s', or send DeletePublicAccessBlock.", bucket.Name)
		}
		bucket.Access.Policy = policy
		return nil
	})
}

// parseBucketPolicy also refuses a principal that does not exist, because a misspelled Deny would protect nothing.
func parseBucketPolicy(current *settings.Settings, bucketName, text string) (*iam.Policy, error) {
	policy, err := iam.Parse(text)
	if err != nil {
		return nil, err
	}
	for _, name := range policy.ListPrincipals() {
		if current.GetKey(name.KeyID) == nil && settings.Roles.Get(current, name.RoleName) == nil {
			// Terraform retries an error with this text of AWS, since it may create the principal at the same time.
			return nil, fmt.Errorf("%w: Invalid principal in policy: no key or role is named %.128q", iam.ErrMalformed, name.KeyID+name.RoleName)
		}
	}
	return policy, policy.CheckForBucket(bucketName)
}

func (h *Handler) deleteBucketPolicy(r *request) error {
	return h.updateBucketAccess(r, http.StatusNoContent, func(access *clustermap.BucketAccess) { access.Policy = nil })
}

func (h *Handler) getBucketPolicyStatus(r *request) error {
	return r.writeXML("PolicyStatus", struct{ IsPublic bool }{r.bucket.Access.Policy.IsPublic()})
}

// publicAccessBlockXML converts to and from clustermap.PublicAccessBlock.
type publicAccessBlockXML struct {
	BlockPublicACLs       bool `xml:"BlockPublicAcls"`
	IgnorePublicACLs      bool `xml:"IgnorePublicAcls"`
	BlockPublicPolicy     bool
	RestrictPublicBuckets bool
}

func (h *Handler) getPublicAccessBlock(r *request) error {
	if r.bucket.Access.HasNoPublicAccessBlock {
		return errNoPublicAccessBlock
	}
	return r.writeXML("PublicAccessBlockConfiguration", publicAccessBlockXML(r.bucket.Access.GetPublicAccessBlock()))
}

func (h *Handler) putPublicAccessBlock(r *request) error {
	var document publicAccessBlockXML
	if err := h.readXML(r, maxSmallDocumentBytes, "PublicAccessBlockConfiguration", &document); err != nil {
		return err
	}
	r.notes.detail = fmt.Sprintf("block_public_policy=%t restrict_public_buckets=%t", document.BlockPublicPolicy, document.RestrictPublicBuckets)
	return h.updateBucketAccess(r, http.StatusOK, func(access *clustermap.BucketAccess) {
		access.PublicAccessBlock, access.HasNoPublicAccessBlock = new(clustermap.PublicAccessBlock(document)), false
	})
}

func (h *Handler) deletePublicAccessBlock(r *request) error {
	return h.updateBucketAccess(r, http.StatusNoContent, func(access *clustermap.BucketAccess) {
		access.PublicAccessBlock, access.HasNoPublicAccessBlock = nil, true
	})
}

type ownershipRuleXML struct{ ObjectOwnership string }

type ownershipControlsXML struct{ Rule []ownershipRuleXML }

func (h *Handler) getOwnershipControls(r *request) error {
	if r.bucket.Access.HasNoOwnershipControls {
		return errNoOwnershipControls
	}
	return r.writeXML("OwnershipControls", ownershipControlsXML{[]ownershipRuleXML{{ownershipEnforced}}})
}

func (h *Handler) putOwnershipControls(r *request) error {
	var document ownershipControlsXML
	if err := h.readXML(r, maxSmallDocumentBytes, "OwnershipControls", &document); err != nil {
		return err
	}
	if len(document.Rule) != 1 {
		return errMalformedXML.withMessage("OwnershipControls must have one Rule, not %d.", len(document.Rule))
	}
	switch ownership := document.Rule[0].ObjectOwnership; ownership {
	case ownershipEnforced:
		return h.updateBucketAccess(r, http.StatusOK, func(access *clustermap.BucketAccess) { access.HasNoOwnershipControls = false })
	case "BucketOwnerPreferred", "ObjectWriter":
		return errNotImplemented.withMessage("ObjectOwnership %s enables ACLs, which are not implemented; use %s.", ownership, ownershipEnforced)
	default:
		return errMalformedXML.withMessage("ObjectOwnership must be %s, not %.64q.", ownershipEnforced, ownership)
	}
}

func (h *Handler) deleteOwnershipControls(r *request) error {
	return h.updateBucketAccess(r, http.StatusNoContent, func(access *clustermap.BucketAccess) { access.HasNoOwnershipControls = true })
}
