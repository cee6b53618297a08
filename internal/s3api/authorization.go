package s3api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// errUndetermined keeps a request whose policies depend on unread tags or attributes from reaching a set.
var errUndetermined = errors.New("the request is not authorized yet")

// authorization is a request's access to one bucket or object. It gathers the inputs of auth.Authorize, and calls it again
// whenever one of them changes. Its result can be stale in two ways, and neither reaches the client:
//
//   - A set refuses a stale permission, and Authorize then gets newer settings.
//   - A denial is repeated with confirmed settings before it is returned.
//
// One goroutine at a time may use it. It only reads its request, so each entry of a batch can have its own.
type authorization struct {
	handler *Handler
	request *request

	action                        *action
	bucketName, object, versionID string              // object is the prefix of a listing
	bucket                        *clustermap.Bucket  // by which the request is parsed; nil until bindBucket
	furtherActions                []auth.Action       // that an argument needs
	attributes                    *record.Mutable     // that the request stores; nil until authorizeAttributes
	entryConditions               *catalog.Conditions // of an entry of a batch delete, which replace the request's
	// uploadEncryption is what the upload that the request continues was created with. It is nil until lookUpUpload.
	uploadEncryption *clustermap.EncryptionChoice
	// defaultEncryption is the bucket's, if the request has taken its key from that.
	defaultEncryption *clustermap.EncryptionChoice
	// selectedKey is that of a new version or upload.
	selectedKey selectedKey

	// version is the selected one, or nil if there is none. It is valid if isVersionKnown is set.
	version        *catalog.Version
	isVersionKnown bool
	// isLookup lets a read reach the set while the decision depends on the version that it returns.
	isLookup bool
	// isListing is set while the right to list object is evaluated.
	isListing bool
	// trustsPeer is set while the request is evaluated with the address that its peer has forwarded.
	trustsPeer bool

	settings *settings.Settings // of decision; nil after a denial
	decision auth.Decision
}

func (h *Handler) newAuthorization(r *request, required *action, bucketName, object, versionID string) authorization {
	return authorization{handler: h, request: r, action: required, bucketName: bucketName, object: object, versionID: versionID}
}

// authorizeAction begins the authorization of the request's route.
func (h *Handler) authorizeAction(r *request) error {
	if required := &r.route.action; required.Scope == auth.ScopeListing {
		r.access = h.newAuthorization(r, required, r.bucketName, r.query.Get("prefix"), "")
	} else {
		r.access = h.newAuthorization(r, required, r.bucketName, r.key, r.query.Get("versionId"))
	}
	return r.access.decide(r.Context())
}

// decide evaluates the request with the node's settings, which it confirms before it returns a denial.
func (a *authorization) decide(ctx context.Context) error {
	wasConfirmed := a.request.areSettingsConfirmed.Load()
	err := a.evaluate(a.handler.cluster.GetSettings())
	if wasConfirmed || !errors.Is(err, auth.ErrAccessDenied) {
		return err
	}
	if err := a.confirmSettings(ctx); err != nil {
		return err
	}
	return a.evaluate(a.handler.cluster.GetSettings())
}

func (a *authorization) confirmSettings(ctx context.Context) error {
	if err := a.handler.syncWithAnyQuorum(ctx); err != nil {
		return errPoliciesUnconfirmed
	}
	a.request.areSettingsConfirmed.Store(true)
	return nil
}

var errPoliciesUnconfirmed = errServiceUnavailable.withMessage("This node reaches no quorum that can confirm the request's policies.")

// evaluate sets a.settings and a.decision, unless it returns an error.
func (a *authorization) evaluate(current *settings.Settings) (err error) {
	a.settings = nil
	if a.decision, err = a.evaluatePrimary(current); err != nil {
		return err
	}
	furtherActions := a.furtherActions
	if conditions, isWrite := a.getWriteConditions(); isWrite && comparesETag(&conditions) {
		// The outcome confirms a guess of the body, so this needs the right to read, as on AWS.
		furtherActions = append(slices.Clip(furtherActions), readVersion.selectAction(a.versionID))
	}
	for _, further := range furtherActions {
		decision, err := a.evaluateAction(current, further)
		if err != nil {
			return err
		}
		a.decision.IsUndetermined = a.decision.IsUndetermined || decision.IsUndetermined
	}
	if a.bucket != nil {
		// The policy of a later bucket with the same name does not decide about this one.
		if bucket := current.GetBucket(a.bucketName); bucket == nil || bucket.ID != a.bucket.ID {
			return catalog.ErrNoSuchBucket
		} else if bucket != a.bucket && !a.request.isParsedAlike(a.bucket, bucket) {
			return errSettingsChanged
		} else if a.defaultEncryption != nil && *a.defaultEncryption != bucket.Access.Encryption.EncryptionChoice {
			return errDefaultEncryptionChanged
		}
	}
	a.settings = current
	return nil
}

// evaluateAction allows a request from an unlisted proxy only if both the proxy and the client that it names are allowed.
// The peer's claim therefore grants nothing, and the proxy's address does not admit everyone who reaches it.
func (a *authorization) evaluateAction(current *settings.Settings, required auth.Action) (auth.Decision, error) {
	request := auth.Request{Principal: a.request.identity.Principal, Action: required, Bucket: a.bucketName, Object: a.object, Context: a}
	decision, err := auth.Authorize(current, &request)
	if err != nil || !a.handler.isFromUnlistedProxy(a.request) {
		return decision, err
	}
	a.trustsPeer = true
	forwarded, err := auth.Authorize(current, &request)
	a.trustsPeer = false
	if err != nil {
		return forwarded, fmt.Errorf("%w, for the client in X-Forwarded-For; if the request's sender is a proxy, add it to trusted-proxies", err)
	}
	decision.IsUndetermined = decision.IsUndetermined || forwarded.IsUndetermined
	decision.IsAppendOnly = decision.IsAppendOnly || forwarded.IsAppendOnly
	return decision, nil
}

func (a *authorization) evaluatePrimary(current *settings.Settings) (auth.Decision, error) {
	decision, err := a.evaluateAction(current, a.action.selectAction(a.versionID))
	isMissing := a.isVersionKnown && a.version == nil
	switch {
	case err != nil && a.action.Scope == auth.ScopeAnyObject:
		required := a.action.Action
		required.Name = iam.DeleteObjectVersion
		if _, versionErr := a.evaluateAction(current, required); versionErr == nil {
			return auth.Decision{}, nil
		}
	case a.action.Name == iam.GetObject && (isMissing || err != nil && !a.isVersionKnown):
		// As on AWS, it is the right to list a key that reveals its absence.
		a.isListing = true
		_, listErr := a.evaluateAction(current, listObjects(iam.ListBucket).Action)
		if a.isListing = false; listErr == nil {
			return auth.Decision{IsUndetermined: !isMissing}, nil
		} else if err == nil {
			return decision, listErr
		}
	}
	return decision, err
}

// bindBucket ties the decision to the bucket whose ID the request sends.
func (a *authorization) bindBucket(ctx context.Context, bucket *clustermap.Bucket) error {
	if a.bucket = bucket; a.settings != nil && a.settings.GetBucket(a.bucketName) == bucket {
		return nil
	}
	return a.decide(ctx)
}

// require adds an action that the request needs too.
func (a *authorization) require(ctx context.Context, further action) error {
	a.furtherActions = append(a.furtherActions, further.selectAction(a.versionID))
	return a.decide(ctx)
}

// allows reports whether the settings of the last decision allow other too.
func (a *authorization) allows(other action) bool {
	decision, err := a.evaluateAction(a.settings, other.selectAction(a.versionID))
	return err == nil && !decision.IsUndetermined
}

// authorizeAttributes decides a request that stores attributes. As on AWS, each kind of them on a new version needs its own action.
func (a *authorization) authorizeAttributes(ctx context.Context, attributes *record.Mutable) error {
	isFirstAttempt := a.attributes == nil
	if a.attributes = attributes; a.action.Name == iam.PutObject {
		a.furtherActions = nil // of an earlier attempt of a copy
		if len(attributes.Tags) > 0 {
			a.furtherActions = append(a.furtherActions, appendObject(iam.PutObjectTagging).Action)
		}
		if attributes.RetentionMode != clustermap.RetentionNone {
			a.furtherActions = append(a.furtherActions, appendObject(iam.PutObjectRetention).Action)
		}
		if attributes.LegalHold {
			a.furtherActions = append(a.furtherActions, appendObject(iam.PutObjectLegalHold).Action)
		}
	}
	if isFirstAttempt && a.settings != nil && a.decision == (auth.Decision{}) && len(a.furtherActions) == 0 {
		return nil // No statement has asked for them.
	}
	return a.decide(ctx)
}

// authorizeBypass reports whether a request that asks to bypass governance retention may do so. If
// not, the header has no effect, so the request fails only on a locked version.
func (a *authorization) authorizeBypass(ctx context.Context, isRequested bool) (bool, error) {
	if !isRequested {
		return false, nil
	}
	err := a.require(ctx, bypassGovernance)
	if !errors.Is(err, auth.ErrAccessDenied) {
		return err == nil, err
	}
	a.furtherActions = a.furtherActions[:len(a.furtherActions)-1]
	return false, a.decide(ctx)
}

// Authorize implements catalog.Authorizer.
func (a *authorization) Authorize(ctx context.Context, isOutdated bool) (grant catalog.Grant, revision uint64, err error) {
	if isOutdated && a.settings == a.handler.cluster.GetSettings() {
		err = a.confirmSettings(ctx)
	}
	if err == nil && a.settings != a.handler.cluster.GetSettings() {
		err = a.decide(ctx)
	}
	if err == nil {
		err = a.checkSelectedKey(ctx)
	}
	if err != nil {
		return grant, 0, err
	}
	if a.decision.IsUndetermined && !a.isLookup {
		return grant, 0, fmt.Errorf("%w: %s", errUndetermined, a.request.route.operation)
	}
	grant.Issuer, grant.IsAppendOnly = a.request.identity.GetIssuer(), a.decision.IsAppendOnly
	if a.version != nil && !a.isLookup {
		grant.Version = catalog.SourceCondition{Sequence: a.version.Sequence, Revision: a.version.Revision}
	}
	return grant, a.settings.Revision, nil
}

func (a *authorization) getTarget() catalog.Target {
	target := catalog.Target{Key: a.object, AccessKey: a.request.identity.GetName(), Authorizer: a}
	if a.bucket != nil {
		target.Bucket = a.bucket.ID
	}
	return target
}

// lookUpVersion reads the selected version or marker, and finishes the decision with what it finds.
func (a *authorization) lookUpVersion(ctx context.Context, selector catalog.Selector, withBody bool) (*catalog.Version, error) {
	if a.isVersionKnown {
		a.version, a.isVersionKnown, a.settings = nil, false, nil
	}
	a.isLookup = true
	var bodyBytes int64
	if withBody {
		if bodyBytes = streamBufferBytes; a.request.Method == http.MethodPut { // a copy
			bodyBytes += uploadBufferBytes
		}
	}
	version, err := a.handler.admission.admitRecord(a.request, a.getTarget().Bucket, bodyBytes, func() (*catalog.Version, error) {
		return a.handler.objects.GetVersion(ctx, &catalog.GetRequest{
			Target: a.getTarget(), Version: selector, WithBody: withBody,
			WithReplicationStatus: a.request.bucket != nil && a.request.bucket.Replication != nil,
		})
	})
	a.isLookup = false
	isMissing := errors.Is(err, catalog.ErrNoSuchKey) || errors.Is(err, catalog.ErrNoSuchVersion) || err == nil && version.Marker && selector.IsLatest()
	if err != nil && !isMissing {
		return nil, err
	}
	if a.isVersionKnown = true; !isMissing {
		a.version = version
	}
	// The set has confirmed a.settings.
	if isMissing || a.decision.IsUndetermined {
		if err := a.evaluate(a.settings); err != nil {
			return nil, err
		}
	}
	if a.decision.IsUndetermined {
		return nil, fmt.Errorf("%w: %s", errUndetermined, a.request.route.operation)
	}
	return version, err
}
