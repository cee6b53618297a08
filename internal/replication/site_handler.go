package replication

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

// siteRoute serves a JSON request of the other site.
type siteRoute struct {
	serve     func(ctx context.Context, body []byte) ([]byte, error)
	isCommand bool // it is written to the audit log
}

func newSiteQuery[Request, Reply any](serve func(context.Context, Request) (Reply, error)) siteRoute {
	return siteRoute{serve: func(ctx context.Context, body []byte) ([]byte, error) {
		return catalog.ServeJSON(body, func(request Request) (Reply, error) { return serve(ctx, request) })
	}}
}

func newSiteCommand[Request, Reply any](serve func(context.Context, Request) (Reply, error)) siteRoute {
	return siteRoute{serve: newSiteQuery(serve).serve, isCommand: true}
}

func (s *Service) newSiteRoutes() map[string]siteRoute {
	return map[string]siteRoute{
		routeDescribe:     newSiteQuery(s.describeBucket),
		routeKeys:         newSiteQuery(s.listKeys),
		routeDigests:      newSiteQuery(s.computeDigests),
		routeHistory:      newSiteQuery(s.listHistory),
		routePending:      newSiteQuery(s.readPending),
		routeDamage:       newSiteQuery(s.findDamagedBodies),
		routeReorder:      newSiteQuery(s.reorderVersion),
		routeAttach:       newSiteCommand(s.attachReplica),
		routeStop:         newSiteCommand(s.stopWrites),
		routeResume:       newSiteCommand(s.resumeWrites),
		routeAbortUploads: newSiteCommand(s.abortUploads),
		routeSettings:     newSiteCommand(s.receiveSettings),
		routeLostBodies:   newSiteCommand(s.dropDamagedBodies),
		routeQuarantine:   newSiteCommand(s.quarantineVersion),
	}
}

// ListRoutes returns the path of each route between sites.
func ListRoutes() []string {
	paths := []string{PathPrefix + routeMessages, PathPrefix + routeStream}
	for name := range new(Service).newSiteRoutes() {
		paths = append(paths, PathPrefix+name)
	}
	return paths
}

// ServeHTTP serves the paths under PathPrefix.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(clusterHeader, s.getClusterID())
	route := strings.TrimPrefix(request.URL.Path, PathPrefix)
	key, err := s.authenticateRequest(request, route)
	if err != nil {
		if !errors.Is(err, control.ErrUnavailable) {
			s.auditRequest(request, route, auth.RedactKeyID(s.config.Agent.GetSettings(), auth.ParseClaimedKeyID(request)), nil, "AccessDenied")
		}
		writeError(writer, err, http.StatusForbidden)
		return
	}
	reply, err := s.serveRoute(writer, request, route, key.ID)
	if err != nil {
		writeError(writer, err, http.StatusConflict)
		return
	}
	_, _ = writer.Write(reply) // the other site repeats a request whose reply it lacks
}

func writeError(writer http.ResponseWriter, err error, status int) {
	if matchesAny(err, encryption.ErrRootKeyMissing, control.ErrUnavailable, control.ErrOutcomeUnknown, catalog.ErrUnavailable, context.DeadlineExceeded) {
		status = http.StatusServiceUnavailable
	}
	http.Error(writer, err.Error(), status)
}

// authenticateRequest checks the headers. The sets check again that the key of a message is not revoked, and the control group that of any other request.
func (s *Service) authenticateRequest(request *http.Request, route string) (*clustermap.AccessKey, error) {
	identity, err := s.verifier.Authenticate(request, nil, "")
	if errors.Is(err, auth.ErrUnknownAccessKey) { // it may be new
		ctx, cancel := context.WithTimeout(request.Context(), keyConfirmationTimeout)
		defer cancel()
		if err = s.config.Agent.Sync(ctx); err == nil {
			identity, err = s.verifier.Authenticate(request, nil, "")
		}
	}
	if err == nil && identity.Key == nil {
		err = auth.ErrMissingCredentials
	}
	if err == nil && route != routeMessages && route != routeStream {
		err = s.config.Agent.ConfirmKey(request.Context(), identity.Key.ID, keyConfirmationTimeout)
	}
	if err == nil {
		if err = auth.AuthorizeKey(s.config.Agent.GetSettings(), identity.Key, auth.Administer); err != nil {
			err = fmt.Errorf("%w; a site needs an admin key that is not limited to buckets or prefixes", err)
		}
	}
	return identity.Key, err
}

func (s *Service) serveRoute(writer http.ResponseWriter, request *http.Request, route, keyID string) ([]byte, error) {
	switch expected := request.Header.Get(clusterHeader); {
	case request.Method != http.MethodPost || s.routes[route].serve == nil && route != routeMessages && route != routeStream:
		return nil, fmt.Errorf("%s %.100q %s", request.Method, request.URL.Path, unknownRouteText)
	case expected != "" && expected != s.getClusterID():
		return nil, fmt.Errorf("its URL leads to cluster %s instead of %.64q", s.getClusterID(), expected)
	}
	if err := settings.CheckFormat5(s.config.Agent.GetMap().GetFormatVersion(), "replication"); err != nil {
		return nil, err
	}
	ctx, connection := control.WithActor(request.Context(), keyID), http.NewResponseController(writer)
	if route == routeStream {
		return s.receiveStream(ctx, request, idleReader{request.Body, connection}, keyID)
	}
	bufferBytes := min(max(request.ContentLength, 0), maxRequestBytes)
	if err := s.receivedBytes.Acquire(ctx, bufferBytes); err != nil {
		return nil, err
	}
	defer s.receivedBytes.Release(bufferBytes)
	_, body, err := s.verifier.ReadSignedRequest(request, maxRequestBytes)
	if err != nil {
		return nil, err
	}
	_ = connection.SetReadDeadline(time.Time{}) // Its expiry would cancel ctx. A connection without deadlines needs none.
	if route == routeMessages {
		return s.receiveMessages(ctx, body, keyID)
	}
	reply, err := s.routes[route].serve(ctx, body)
	if result := audit.ResultOK; s.routes[route].isCommand {
		if err != nil {
			result = "Refused"
		}
		s.auditRequest(request, route, keyID, body, result)
	}
	return reply, err
}

func (s *Service) auditRequest(request *http.Request, route, keyID string, body []byte, result string) {
	var subject struct {
		Bucket    clustermap.PeerBucket `json:"bucket"`
		Key       string                `json:"key"`
		VersionID string                `json:"version_id"`
	}
	_ = json.Unmarshal(body, &subject) // a request without these fields has no subject
	if s.routes[route].serve == nil && route != routeMessages && route != routeStream {
		route = "unknown"
	}
	entry := audit.NewRequestEntry(request, "site:"+route)
	entry.AccessKey, entry.Bucket, entry.Object, entry.VersionID, entry.Result = keyID, subject.Bucket.Name, subject.Key, subject.VersionID, result
	s.config.AuditLog.WriteEntry(entry)
}

func (s *Service) receiveMessages(ctx context.Context, body []byte, keyID string) (reply []byte, err error) {
	messages, err := decodeMessages(body)
	if err != nil {
		return nil, err
	}
	results := make([]messageResult, len(messages))
	var applications sync.WaitGroup
	for index := range messages {
		applications.Go(func() {
			wait.GrowStack()
			m := &messages[index]
			results[index].count, results[index].err = s.applyMessage(ctx, m, keyID, bytes.NewReader(m.body))
		})
	}
	applications.Wait()
	for _, result := range results {
		reply = result.appendTo(reply)
	}
	return reply, nil
}

// idleReader fails a read of a request's body that makes no progress.
type idleReader struct {
	io.Reader
	connection *http.ResponseController
}

func (r idleReader) Read(buffer []byte) (int, error) {
	_ = r.connection.SetReadDeadline(time.Now().Add(streamIdleTimeout)) // a connection without deadlines needs none
	return r.Reader.Read(buffer)
}

func (s *Service) receiveStream(ctx context.Context, request *http.Request, body io.Reader, keyID string) ([]byte, error) {
	var length uint32
	if err := binary.Read(body, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(body, min(int64(length), maxRequestBytes)))
	if err == nil && auth.HashPayload(encoded) != request.Header.Get(messageDigestHeader) {
		err = auth.ErrPayloadMismatch
	}
	if err != nil {
		return nil, err
	}
	messages, err := decodeMessages(encoded)
	if err != nil || len(messages) != 1 {
		return nil, cmp.Or(err, fmt.Errorf("%w: a stream has %d messages", codec.ErrMalformed, len(messages)))
	}
	var result messageResult
	result.count, result.err = s.applyMessage(admission.WithClass(ctx, admission.ClassReplication), &messages[0], keyID, body)
	return result.appendTo(nil), nil
}

var errLocalFlag = errors.New("the message has a flag that only the replica's own site may set")

// applyMessage applies a message of the other site, whose bodies are in body.
func (s *Service) applyMessage(ctx context.Context, m *message, keyID string, body io.Reader) (count int, err error) {
	target := catalog.Target{Bucket: m.bucket, Key: m.key, AccessKey: keyID}
	if m.isDelete {
		deletes, err := catalog.DecodeMirrorDeletes(m.payload)
		if err != nil || deletes.IsQuarantined {
			return 0, cmp.Or(err, errLocalFlag)
		}
		for ids := range slices.Chunk(deletes.IDs, maxEntryVersions) {
			err := applyInHalves(ids, func(part []string) error {
				deletes.IDs = part
				return s.config.Catalog.MirrorDeletes(ctx, target, &deletes)
			})
			if err != nil {
				return 0, err
			}
		}
		return 0, nil
	}
	request, err := catalog.DecodeMirrorVersions(m.payload)
	if err != nil || request.IsLocal {
		return 0, cmp.Or(err, errLocalFlag)
	}
	for len(request.Versions) > maxEntryVersions {
		part := request
		part.Versions, request.Versions = request.Versions[:maxEntryVersions], request.Versions[maxEntryVersions:]
		partCount, err := s.applyVersions(ctx, target, part, io.LimitReader(body, part.CountBodyBytes()))
		if count += partCount; err != nil || partCount < maxEntryVersions {
			return count, err
		}
		request.Anchor = part.Versions[maxEntryVersions-1].GetID()
	}
	lastCount, err := s.applyVersions(ctx, target, request, body)
	return count + lastCount, err
}

// applyInHalves splits ids while their log entry is too large. During a move, that has the record of each unmoved version.
func applyInHalves(ids []string, apply func([]string) error) error {
	if err := apply(ids); !errors.Is(err, replica.ErrTooLarge) || len(ids) == 1 {
		return err
	}
	if err := applyInHalves(ids[:len(ids)/2], apply); err != nil {
		return err
	}
	return applyInHalves(ids[len(ids)/2:], apply)
}

// applyVersions applies request with one log entry, and with a second one if it stops at a retained version.
func (s *Service) applyVersions(ctx context.Context, target catalog.Target, request catalog.MirrorVersions, body io.Reader) (int, error) {
	count, err := s.storeVersions(ctx, target, &request, body)
	if err != nil || count >= len(request.Versions) || request.IsUpdate {
		return count, err
	}
	moved := request.Versions[count]
	if isSentLost := moved.Value.StoredSize() > 0 && !moved.Value.NeedsBody(); !moved.HasBody && !isSentLost {
		return count, nil
	}
	// The version has to move up in the order. Its retention admits no body but the replica's own, or the primary has none.
	if count > 0 {
		request.Anchor = request.Versions[count-1].GetID()
	}
	held, err := s.getVersion(ctx, target, moved.GetID())
	if err != nil {
		return 0, err
	}
	request.Versions = []catalog.MirroredVersion{moved}
	return count + 1, s.moveHeldVersion(ctx, target, request, held)
}

// moveHeldVersion stores held again above the anchor of request, with the tags and the lock of the request's one version.
func (s *Service) moveHeldVersion(ctx context.Context, target catalog.Target, request catalog.MirrorVersions, held *catalog.Version) error {
	moved := request.Versions[0]
	mutable, _ := moved.Value.DecodeMutable() // the decoder has checked it
	mutable.IsBodyLost = false
	moved.Value, moved.HasBody = moved.Value.WithMutable(&mutable), true
	request.Versions = []catalog.MirroredVersion{moved}
	return s.copyHeldVersion(ctx, target, request, held)
}

func (s *Service) getVersion(ctx context.Context, target catalog.Target, id string) (*catalog.Version, error) {
	current := s.config.Agent.GetSettings()
	summary := current.GetBucketSummary(target.Bucket).Replication
	if summary == nil {
		return nil, catalog.ErrOtherLink
	}
	selector, _ := catalog.ParseBucketSelector(current.GetBucket(summary.BucketName), id)
	if selector.IsNotNull = !selector.Sequence.IsZero(); selector.IsLatest() {
		return nil, errors.New("the version ID is empty")
	}
	return s.config.Objects.GetVersion(ctx, &catalog.GetRequest{Target: catalog.Target{Bucket: target.Bucket, Key: target.Key}, Version: selector})
}

// copyHeldVersion applies request, whose one version is held, with the body that this site has of it.
func (s *Service) copyHeldVersion(ctx context.Context, target catalog.Target, request catalog.MirrorVersions, held *catalog.Version) error {
	request.IsLocal = true
	body, err := s.config.Objects.OpenBody(ctx, held, 0, request.CountBodyBytes())
	if err != nil {
		return err
	}
	count, err := s.storeVersions(ctx, target, &request, body)
	if err = cmp.Or(err, body.Close()); err == nil && count != 1 {
		err = errRefused
	}
	return err
}
