// Package sourcetest is an in-memory S3 bucket with the behaviors of other stores that an import must handle.
package sourcetest

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Behavior selects deviations from AWS.
type Behavior struct {
	// HasOpaqueMarkers makes a listing end early, without an error, unless the store has issued its marker (MinIO).
	HasOpaqueMarkers bool
	// HasListingCaches gives the opaque markers MinIO's form, in which they create or name a listing cache.
	HasListingCaches bool
	// HasUnencodedMarkers encodes the keys of a listing, but not its NextKeyMarker (Ceph RGW 16).
	HasUnencodedMarkers bool
	// FillsPagesByDirectory selects a page's versions in the order of directory entries, and then sorts them (SeaweedFS).
	FillsPagesByDirectory bool
	Server                string // the header
	// HidesChildren omits "p/child" from listings while "p" has a version (MinIO).
	HidesChildren bool
	// ListsNullVersionsLast and ListsMarkersLast put those entries behind the key's other versions.
	ListsNullVersionsLast, ListsMarkersLast bool
	// GroupsMarkers is "last" or "first" if each page has the markers of all its keys behind or before its versions.
	GroupsMarkers string
	// ListsMetadataWithoutTags answers metadata=true without tags (MinIO, if a policy denies them).
	ListsMetadataWithoutTags bool
	// HasInvalidMetadata answers metadata=true with invalid XML (MinIO, with a name such as x-amz-meta-c++).
	HasInvalidMetadata bool
	MaxPageVersions    int // 1,000 if zero
}

// Version is a version or a delete marker.
type Version struct {
	Key, ID        string
	IsMarker       bool
	Body           string
	ETag           string // the MD5 of Body if empty
	Tag            string // the value of the tag "tag". No header reveals it.
	Metadata       string // the value of x-amz-meta-note
	ModTime        time.Time
	isLatest       bool
	isCommonPrefix bool
}

// Store serves one versioned bucket under any name. It is safe for concurrent use.
type Store struct {
	behavior Behavior

	mutex         sync.Mutex
	histories     map[string][]Version // newest first
	writeCount    int
	cacheCount    int
	issuedMarkers map[string]string // the key of each opaque marker
	intercept     func(http.ResponseWriter, *http.Request) bool
}

// NewStore returns an empty store.
func NewStore(behavior Behavior) *Store {
	return &Store{behavior: behavior, histories: map[string][]Version{}, issuedMarkers: map[string]string{}}
}

// SetInterceptor sets a function that sees each request first, and returns true if it has answered it.
func (s *Store) SetInterceptor(intercept func(http.ResponseWriter, *http.Request) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intercept = intercept
}

// CountListingCaches returns the number of listing caches that requests have created.
func (s *Store) CountListingCaches() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cacheCount
}

// PutVersion makes version the latest of its key, and returns its ID, which is generated if it is empty.
func (s *Store) PutVersion(version Version) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeCount++
	version.ID = cmp.Or(version.ID, fmt.Sprint("v", s.writeCount))
	version.ETag = cmp.Or(version.ETag, fmt.Sprintf("%x", md5.Sum([]byte(version.Body))))
	version.ModTime = cmp.Or(version.ModTime,
		time.Unix(1_700_000_000, 0).Add(time.Duration(s.writeCount)*1001*time.Millisecond)).UTC()
	s.removeVersion(version.Key, version.ID)
	s.histories[version.Key] = slices.Insert(s.histories[version.Key], 0, version)
	return version.ID
}

// DeleteVersion removes a version permanently.
func (s *Store) DeleteVersion(key, id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeVersion(key, id)
}

func (s *Store) removeVersion(key, id string) {
	s.histories[key] = slices.DeleteFunc(s.histories[key], func(version Version) bool { return version.ID == id })
}

// PutRandomVersions adds count versions and markers. Their keys have siblings such as "a-b/" and "a/", and
// characters that URL encoding changes. About a fifth of the versions belong to one key.
func (s *Store) PutRandomVersions(seed uint64, count int) {
	random := rand.New(rand.NewPCG(seed, 0))
	segments := []string{"a/", "a-b/", "a.b/", "a b/", "a+b/", "50% off/", "t%3A", "%", "+", " ", "ä", "t1", "z"}
	for index := range count {
		var key strings.Builder
		for range 1 + random.IntN(3) {
			key.WriteString(segments[random.IntN(len(segments))])
		}
		version := Version{Key: fmt.Sprint(key.String(), random.IntN(10)), IsMarker: random.IntN(8) == 0}
		if random.IntN(8) == 0 { // a key with which other keys begin
			version.Key = strings.TrimSuffix(key.String(), "/")
		}
		if random.IntN(5) == 0 {
			version.Key = "t%3A"
		}
		if !version.IsMarker {
			version.Body = strconv.Itoa(index)
		}
		s.PutVersion(version)
	}
}

// ListVersions returns every version in the true order, whatever the store's behavior.
func (s *Store) ListVersions() []Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listEntries(Behavior{})
}

func (s *Store) listEntries(behavior Behavior) (entries []Version) {
	for _, key := range slices.Sorted(maps.Keys(s.histories)) {
		parent, _, hasParent := strings.Cut(key, "/")
		if behavior.HidesChildren && hasParent && len(s.histories[parent]) > 0 {
			continue
		}
		var last []Version
		for index, version := range s.histories[key] {
			version.isLatest = index == 0
			if behavior.ListsMarkersLast && version.IsMarker || behavior.ListsNullVersionsLast && version.ID == "null" {
				last = append(last, version)
			} else {
				entries = append(entries, version)
			}
		}
		entries = append(entries, last...)
	}
	return entries
}

// ServeHTTP implements http.Handler. It checks no signature.
func (s *Store) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	intercept := s.intercept
	s.mutex.Unlock()
	if intercept != nil && intercept(writer, request) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writer.Header().Set("Server", s.behavior.Server)
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	switch query := request.URL.Query(); {
	case key != "":
		s.serveVersion(writer, request, key)
	case query.Has("versions"):
		s.serveListing(writer, query)
	case query.Has("list-type"):
		s.serveObjectListing(writer, query)
	case query.Has("versioning"):
		_, _ = fmt.Fprint(writer, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	default:
		writeError(writer, http.StatusNotImplemented, "NotImplemented")
	}
}

func writeError(writer http.ResponseWriter, status int, code string) {
	http.Error(writer, "<Error><Code>"+code+"</Code></Error>", status)
}

func (s *Store) serveVersion(writer http.ResponseWriter, request *http.Request, key string) {
	query, header := request.URL.Query(), writer.Header()
	id := query.Get("versionId")
	index := slices.IndexFunc(s.histories[key], func(version Version) bool { return id == "" || version.ID == id })
	if index < 0 {
		writeError(writer, http.StatusNotFound, "NoSuchKey")
		return
	}
	version := s.histories[key][index]
	header.Set("X-Amz-Version-Id", version.ID)
	header.Set("X-Amz-Delete-Marker", strconv.FormatBool(version.IsMarker))
	switch {
	case version.IsMarker && id == "":
		writeError(writer, http.StatusNotFound, "NoSuchKey")
	case version.IsMarker:
		writeError(writer, http.StatusMethodNotAllowed, "MethodNotAllowed")
	case query.Has("tagging") && version.Tag == "":
		_, _ = fmt.Fprint(writer, "<Tagging><TagSet/></Tagging>")
	case query.Has("tagging"):
		_, _ = fmt.Fprintf(writer, "<Tagging><TagSet><Tag><Key>tag</Key><Value>%s</Value></Tag></TagSet></Tagging>",
			version.Tag)
	default: // also for ?attributes and ?partNumber, as in stores that do not know them
		header.Set("ETag", strconv.Quote(version.ETag))
		if version.Metadata != "" {
			header.Set("X-Amz-Meta-Note", version.Metadata)
		}
		http.ServeContent(writer, request, "", version.ModTime, strings.NewReader(version.Body))
	}
}
