// Package tiertest provides an in-memory remote tier for tests that run without sockets.
package tiertest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const bucketName = "remote"

// Store is an unversioned S3 bucket that supports the requests of package tier.
type Store struct {
	// IsDown makes every request fail with an error that echoes its Authorization header.
	IsDown atomic.Bool
	// CorruptsWrites flips a bit of every uploaded body.
	CorruptsWrites atomic.Bool
	// RefusesCompletion makes CompleteMultipartUpload fail.
	RefusesCompletion atomic.Bool
	// PartFailureCount is the number of further UploadPart requests that get SlowDown.
	PartFailureCount atomic.Int32
	// ArchivesObjects answers each read as S3 does for an object in an archive class.
	ArchivesObjects atomic.Bool
	// DeniesAccess answers every request as S3 does to valid credentials without a policy.
	DeniesAccess atomic.Bool
	// DeniesListing answers a read of a missing key as S3 does without s3:ListBucket.
	DeniesListing atomic.Bool
	// DeniedKeys holds the keys, with the tier's prefix, whose requests fail as with IsDown.
	DeniedKeys sync.Map
	// ReadCount counts the reads of existing objects.
	ReadCount atomic.Int64

	mutex   sync.Mutex
	objects map[string][]byte
	uploads map[string]map[int][]byte // by key, which is also the upload ID
}

// NewStore returns an empty Store.
func NewStore() *Store {
	return &Store{objects: map[string][]byte{}, uploads: map[string]map[int][]byte{}}
}

// NewConfig returns the settings of a tier whose transport is a Store.
func NewConfig(name string) *clustermap.Tier {
	return &clustermap.Tier{Name: name, Endpoint: "http://tier.invalid", Bucket: bucketName, Prefix: "cold/", AccessKey: "TIERACCESSKEY", SecretKey: "tier-secret"}
}

// ListKeys returns the keys of all objects and open uploads.
func (s *Store) ListKeys() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(slices.Sorted(maps.Keys(s.objects)), maps.Keys(s.uploads))
}

// GetObjects returns the body of each object, by key.
func (s *Store) GetObjects() map[string][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.objects)
}

// SetObjects replaces all objects.
func (s *Store) SetObjects(objects map[string][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects = maps.Clone(objects)
}

// RoundTrip implements http.RoundTripper.
func (s *Store) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	var body []byte
	if request.Body != nil {
		if body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	if s.CorruptsWrites.Load() && request.Method == http.MethodPut && len(body) > 0 {
		body[0] ^= 1
	}
	recorder := httptest.NewRecorder()
	status, document := s.serveRequest(recorder, request, body)
	if status != 0 {
		recorder.WriteHeader(status)
		_, err = recorder.WriteString(document)
	}
	return recorder.Result(), err
}

// serveRequest returns status 0 if it has written the response.
func (s *Store) serveRequest(writer http.ResponseWriter, request *http.Request, body []byte) (status int, document string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key, query := strings.TrimPrefix(request.URL.Path, "/"+bucketName+"/"), request.URL.Query()
	object, exists := s.objects[key]
	_, isDenied := s.DeniedKeys.Load(key)
	switch {
	case s.IsDown.Load() || isDenied:
		return http.StatusForbidden, formatError("InvalidAccessKeyId", request.Header.Get("Authorization"))
	case s.DeniesAccess.Load():
		return http.StatusForbidden, formatError("AccessDenied", key)
	case query.Has("partNumber") && s.PartFailureCount.Add(-1) >= 0:
		return http.StatusServiceUnavailable, formatError("SlowDown", key)
	case request.Method == http.MethodGet && exists && s.ArchivesObjects.Load():
		return http.StatusForbidden, formatError("InvalidObjectState", key)
	case query.Has("uploads") || query.Has("uploadId"):
		return s.serveMultipart(request, key, body)
	case request.Method == http.MethodPut:
		s.objects[key] = body
	case request.Method == http.MethodDelete:
		delete(s.objects, key)
	case !exists && s.DeniesListing.Load():
		return http.StatusForbidden, formatError("AccessDenied", key)
	case !exists:
		return http.StatusNotFound, formatError("NoSuchKey", key)
	default:
		s.ReadCount.Add(1)
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(object))
		return 0, ""
	}
	return http.StatusOK, ""
}

func (s *Store) serveMultipart(request *http.Request, key string, body []byte) (status int, document string) {
	switch query := request.URL.Query(); {
	case request.Method == http.MethodGet:
		if prefix := query.Get("prefix"); s.uploads[prefix] != nil {
			document = fmt.Sprintf("<Upload><Key>%s</Key><UploadId>%[1]s</UploadId></Upload>", prefix)
		}
	case query.Has("uploads"):
		s.uploads[key], document = map[int][]byte{}, "<UploadId>"+key+"</UploadId>"
	case s.uploads[key] == nil:
		return http.StatusNotFound, formatError("NoSuchUpload", key)
	case request.Method == http.MethodPut:
		number, err := strconv.Atoi(query.Get("partNumber"))
		if err != nil {
			return http.StatusBadRequest, formatError("InvalidArgument", "partNumber")
		}
		s.uploads[key][number] = body
	case request.Method == http.MethodDelete:
		delete(s.uploads, key)
	case s.RefusesCompletion.Load():
		return http.StatusBadRequest, formatError("InvalidPart", key)
	default:
		for _, number := range slices.Sorted(maps.Keys(s.uploads[key])) {
			s.objects[key] = append(s.objects[key], s.uploads[key][number]...)
		}
		delete(s.uploads, key)
	}
	return http.StatusOK, "<Result>" + document + "</Result>"
}

func formatError(code, message string) string {
	return fmt.Sprintf("<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}
