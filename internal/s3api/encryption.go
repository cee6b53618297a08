package s3api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	encryptionHeader = "X-Amz-Server-Side-Encryption"
	kmsKeyIDHeader   = encryptionHeader + "-Aws-Kms-Key-Id"
	bucketKeyHeader  = encryptionHeader + "-Bucket-Key-Enabled"
)

var errDefaultEncryptionChanged = errServiceUnavailable.withMessage("The bucket's default encryption has changed during the request; retry it.")

// checkEncryptionHeader refuses the kinds of encryption that poolstore lacks, and a choice of one in a read.
func checkEncryptionHeader(method, canonicalName string) error {
	switch {
	case strings.Contains(canonicalName, "-Customer-"):
		return errNotImplemented.withMessage("Encryption with a customer's key (%s) is not implemented.", strings.ToLower(canonicalName))
	case canonicalName != encryptionHeader && canonicalName != kmsKeyIDHeader && canonicalName != bucketKeyHeader:
		return errNotImplemented.withMessage("The header %s is not implemented.", strings.ToLower(canonicalName))
	case method == http.MethodGet || method == http.MethodHead:
		return errInvalidArgument.withMessage("A read takes no %s; an encrypted version is decrypted without it.", strings.ToLower(canonicalName))
	}
	return nil
}

func validateEncryptionChoice(choice clustermap.EncryptionChoice) error {
	switch {
	case choice.Algorithm == clustermap.AlgorithmKMS:
	case choice.Algorithm == clustermap.AlgorithmKMS+":dsse":
		return errNotImplemented.withMessage("Dual-layer encryption is not implemented; use AES256 or aws:kms.")
	case choice.Algorithm != "" && choice.Algorithm != clustermap.AlgorithmAES256:
		return errInvalidArgument.withMessage("The encryption algorithm must be AES256 or aws:kms, not %.64q.", choice.Algorithm)
	case choice.KMSKeyID != "":
		return errInvalidArgument.withMessage("A KMS key ID needs the encryption algorithm aws:kms.")
	}
	return nil
}

func (r *request) parseEncryptionChoice() (clustermap.EncryptionChoice, error) {
	choice := clustermap.EncryptionChoice{Algorithm: r.getHeader(encryptionHeader), KMSKeyID: r.getHeader(kmsKeyIDHeader)}
	_, err := parseBooleanHeader(r, bucketKeyHeader) // No request calls a KMS, so it has no effect.
	return choice, cmp.Or(err, validateEncryptionChoice(choice))
}

// selectEncryptionKey returns the key of a new version or upload: the request's, else the bucket's default, else the cluster's.
// It must precede authorizeAttributes, because only a later decision compares the default of r.bucket with newer settings.
func (h *Handler) selectEncryptionKey(r *request) (record.KeyReference, error) {
	choice, err := r.parseEncryptionChoice()
	if err != nil {
		return record.KeyReference{}, err
	}
	if choice.Algorithm == "" {
		r.access.defaultEncryption = &r.bucket.Access.Encryption.EncryptionChoice
		choice = *r.access.defaultEncryption
	}
	mayMissStart := h.mayMissEncryptionStart()
	current := h.cluster.GetSettings()
	key, err := current.SelectKey(choice)
	if (err != nil || mayMissStart) && !r.areSettingsConfirmed.Load() { // The key may be new.
		if err := r.confirmSettingsForWrite(); err != nil {
			return key, err
		}
		current = h.cluster.GetSettings()
		key, err = current.SelectKey(choice)
	}
	r.access.selectedKey = selectedKey{current, choice, key.ID}
	return key, err
}

// confirmSettingsForWrite waits as long for a quorum as the write itself would wait for its set.
func (r *request) confirmSettingsForWrite() error {
	ctx, cancel := context.WithTimeout(r.Context(), writeSyncTimeout)
	defer cancel()
	for {
		if err := r.access.confirmSettings(ctx); err == nil || wait.Sleep(ctx, syncRetryDelay) != nil {
			return err
		}
	}
}

// describeKey returns the values of the response headers for key.
func describeKey(key record.KeyReference) clustermap.EncryptionChoice {
	switch {
	case key.ID == 0:
		return clustermap.EncryptionChoice{}
	case key.KMSKeyID == "":
		return clustermap.EncryptionChoice{Algorithm: clustermap.AlgorithmAES256}
	}
	return clustermap.EncryptionChoice{Algorithm: clustermap.AlgorithmKMS, KMSKeyID: key.KMSKeyID}
}

func (r *request) setEncryptionHeaders(key record.KeyReference) {
	if key.ID != 0 {
		r.setHeader(encryptionHeader, describeKey(key).Algorithm)
	}
	if key.KMSKeyID != "" {
		r.setHeader(kmsKeyIDHeader, key.KMSKeyID)
	}
}

// checkUploadEncryption fails a part or a complete that asks for another encryption than key, which is that of its upload.
func (r *request) checkUploadEncryption(key record.KeyReference) error {
	requested, err := r.parseEncryptionChoice()
	if err == nil && requested.Algorithm != "" && (requested.Algorithm != describeKey(key).Algorithm ||
		requested.KMSKeyID != "" && settings.ParseKeyName(requested.KMSKeyID) != settings.ParseKeyName(key.KMSKeyID)) {
		return errInvalidArgument.withMessage("The encryption of %s differs from that of CreateMultipartUpload, which alone can set it.", r.route.operation)
	}
	return err
}

// getEncryptionValue returns the value of the condition key of encryptionHeader or kmsKeyIDHeader. A key is named by its
// ARN, however the request spells it. A part or a complete has the values of its upload, as clients send none with them.
func (a *authorization) getEncryptionValue(header string) iam.Value {
	choice := clustermap.EncryptionChoice{Algorithm: a.request.getHeader(encryptionHeader), KMSKeyID: a.request.getHeader(kmsKeyIDHeader)}
	if a.action.Name == iam.PutObject && a.request.route.selector == "uploadId" {
		if a.uploadEncryption == nil {
			return iam.Value{IsUnknown: true}
		}
		choice = *a.uploadEncryption
	}
	if header == encryptionHeader {
		return iam.NewValue(choice.Algorithm)
	} else if choice.KMSKeyID == "" {
		return iam.Value{}
	}
	return iam.NewValue(settings.KeyARNPrefix + settings.ParseKeyName(choice.KMSKeyID))
}

// recordUploadEncryption adds to a new upload what getUploadEncryption cannot derive from its key.
func (h *Handler) recordUploadEncryption(r *request, attributes *catalog.Attributes) {
	requested, _ := r.parseEncryptionChoice() // selectEncryptionKey has reported its error
	if requested != describeKey(attributes.EncryptionKey) && requested.KMSKeyID == "" && h.objects.GetFormatVersion() >= clustermap.FormatVersion6 {
		attributes.Headers = slices.Insert(attributes.Headers, 0, clustermap.Pair{Name: record.RequestedEncryptionHeader, Value: requested.Algorithm})
	}
}

// getUploadEncryption returns the encryption headers that CreateMultipartUpload had.
func getUploadEncryption(upload *record.Record) clustermap.EncryptionChoice {
	if len(upload.Headers) > 0 && upload.Headers[0].Name == record.RequestedEncryptionHeader {
		return clustermap.EncryptionChoice{Algorithm: upload.Headers[0].Value}
	}
	return describeKey(upload.Transform.Key)
}

// lookUpUpload reads the record of an upload, and finishes the decision with its encryption. If mayBeCompleted
// is set, and the key's latest version is the result of the upload, it returns that with catalog.ErrNoSuchUpload.
func (a *authorization) lookUpUpload(sequence record.Sequence, mayBeCompleted bool) (upload *record.Record, err error) {
	ctx, objects := a.request.Context(), a.handler.objects
	a.isLookup = true
	page, err := objects.ListParts(ctx, &catalog.ListPartsRequest{Target: a.getTarget(), Upload: sequence})
	if err == nil {
		upload = &page.Upload
	} else if mayBeCompleted && errors.Is(err, catalog.ErrNoSuchUpload) {
		if version, _ := objects.GetVersion(ctx, &catalog.GetRequest{Target: a.getTarget()}); version != nil && version.Origin == sequence {
			upload = &version.Record
		}
	}
	if a.isLookup = false; upload == nil {
		return nil, err
	}
	if a.uploadEncryption = new(getUploadEncryption(upload)); !a.decision.IsUndetermined {
		return upload, err
	}
	confirmed := a.settings // by the set
	denial := a.evaluate(confirmed)
	if denial != nil && err != nil {
		// A version does not say whether its key was the default. The repeated complete changes nothing.
		a.uploadEncryption = &clustermap.EncryptionChoice{}
		denial = a.evaluate(confirmed)
	}
	return upload, cmp.Or(denial, err)
}

type encryptionConfigurationXML struct{ Rule []encryptionRuleXML }

type encryptionRuleXML struct {
	ApplyServerSideEncryptionByDefault *encryptionDefaultXML
	BucketKeyEnabled                   bool
	BlockedEncryptionTypes             *blockedEncryptionXML
}

type encryptionDefaultXML struct {
	SSEAlgorithm   string `s3:"required"`
	KMSMasterKeyID string `xml:",omitempty"`
}

type blockedEncryptionXML struct{ EncryptionType []string }

const encryptionConfigurationName = "ServerSideEncryptionConfiguration"

func (h *Handler) getBucketEncryption(r *request) error {
	stored := r.bucket.Access.Encryption
	if stored == (clustermap.BucketEncryption{}) {
		if r.settings.IsEncrypting() {
			return errNoEncryptionConfiguration.withMessage("The bucket has no encryption configuration, so the cluster's default, AES256, applies.")
		}
		return errNoEncryptionConfiguration
	}
	rule := encryptionRuleXML{BucketKeyEnabled: stored.IsBucketKeyEnabled}
	rule.ApplyServerSideEncryptionByDefault = &encryptionDefaultXML{stored.Algorithm, stored.KMSKeyID}
	if stored.BlockedType != "" {
		rule.BlockedEncryptionTypes = &blockedEncryptionXML{[]string{stored.BlockedType}}
	}
	return r.writeXML(encryptionConfigurationName, encryptionConfigurationXML{[]encryptionRuleXML{rule}})
}

func convertEncryptionConfiguration(document *encryptionConfigurationXML) (converted clustermap.BucketEncryption, _ error) {
	if len(document.Rule) != 1 {
		return converted, errMalformedXML.withMessage("An encryption configuration has one rule, not %d.", len(document.Rule))
	}
	rule := &document.Rule[0]
	converted.Algorithm, converted.IsBucketKeyEnabled = clustermap.AlgorithmAES256, rule.BucketKeyEnabled
	if requested := rule.ApplyServerSideEncryptionByDefault; requested != nil {
		converted.Algorithm, converted.KMSKeyID = strings.TrimSpace(requested.SSEAlgorithm), strings.TrimSpace(requested.KMSMasterKeyID)
	}
	for _, blocked := range cmp.Or(rule.BlockedEncryptionTypes, &blockedEncryptionXML{}).EncryptionType {
		if blocked != "SSE-C" && blocked != "NONE" || converted.BlockedType != "" {
			return converted, errMalformedXML.withMessage("BlockedEncryptionTypes takes either SSE-C or NONE, not %.64q.", blocked)
		}
		converted.BlockedType = blocked
	}
	if converted.Algorithm == "" {
		return converted, errMalformedXML.withMessage("SSEAlgorithm is empty.")
	}
	return converted, validateEncryptionChoice(converted.EncryptionChoice)
}

func (h *Handler) putBucketEncryption(r *request) error {
	var document encryptionConfigurationXML
	if err := h.readXML(r, maxSmallDocumentBytes, encryptionConfigurationName, &document); err != nil {
		return err
	}
	converted, err := convertEncryptionConfiguration(&document)
	if err == nil {
		_, err = r.settings.SelectKey(converted.EncryptionChoice)
	}
	if err != nil {
		return err
	}
	r.notes.detail = strings.TrimSpace(converted.Algorithm + " " + converted.KMSKeyID)
	return h.updateBucketAccess(r, http.StatusOK, func(access *clustermap.BucketAccess) { access.Encryption = converted })
}

func (h *Handler) deleteBucketEncryption(r *request) error {
	return h.updateBucketAccess(r, http.StatusNoContent, func(access *clustermap.BucketAccess) { access.Encryption = clustermap.BucketEncryption{} })
}
