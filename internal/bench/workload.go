package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// Operation names a kind of request in a Mix and in results.
type Operation string

// The operations of a workload.
const (
	Put           Operation = "put"
	PutMultipart  Operation = "put-multipart"
	PutMarker     Operation = "marker"
	DeleteVersion Operation = "delete-version"
	Copy          Operation = "copy"
	PutTags       Operation = "put-tags"
	Get           Operation = "get"
	GetVersion    Operation = "get-version"
	GetRange      Operation = "get-range"
	GetTags       Operation = "get-tags"
	Head          Operation = "head"
	List          Operation = "list"
)

const (
	// SmallSizeClass ends the result names of requests with a body of up to 1 MiB, under Workload.HasSizeClasses.
	SmallSizeClass = " 0-1M"
	// ColdGet is the result name of those GetVersion requests of that class that first read a loaded version.
	ColdGet = GetVersion + " cold"
)

// Mix gives the relative frequency of each operation.
type Mix map[Operation]float64

// Validate rejects unknown operations and unusable weights.
func (m Mix) Validate() error {
	known := []Operation{
		Put,
		PutMultipart,
		PutMarker,
		DeleteVersion,
		Copy,
		PutTags,
		Get,
		GetVersion,
		GetRange,
		GetTags,
		Head,
		List,
	}
	total := 0.0
	for operation, weight := range m {
		if !slices.Contains(known, operation) {
			return fmt.Errorf("unknown operation %q, expected one of %v", operation, known)
		}
		total += weight
		if weight < 0 || math.IsNaN(total) || math.IsInf(total, 0) {
			return fmt.Errorf("operation %s has weight %v, expected a finite number that is not negative", operation, weight)
		}
	}
	if total == 0 {
		return errors.New("the mix has no operation with a positive weight")
	}
	return nil
}

// Sizes is a log-normal distribution of body sizes in bytes, clamped to
// [Min, Max]. With Sigma 0 every body has the size Median.
type Sizes struct {
	Median, Min, Max int64
	Sigma            float64
}

func (s Sizes) draw(random *rand.Rand) int64 {
	if s.Sigma == 0 {
		return s.Median
	}
	return min(max(int64(float64(s.Median)*math.Exp(s.Sigma*random.NormFloat64())), s.Min), s.Max)
}

// Workload describes the stored versions and the traffic. Shares are between 0 and 1.
type Workload struct {
	Name         string
	StoredSizes  Sizes
	TrafficSizes Sizes
	Mix          Mix

	// VersionsPerKey, if not 0, replaces the heavy-tailed distribution (mean 3) of Load.
	VersionsPerKey int64
	MarkerShare    float64 // of stored versions
	MultipartShare float64 // of stored versions, besides all above 64 MiB
	TaggedShare    float64
	LockedShare    float64
	TieredShare    float64 // has an effect only with Config.TierName

	// HotShare of the traffic goes to Zipf(1.1) keys, the rest to uniform keys.
	HotShare float64
	// KeyCount, if not 0, limits the traffic to the first so many keys. Otherwise
	// it covers the stored keys and a quarter as many new ones.
	KeyCount uint32

	Upload Upload
	// HasSizeClasses reports the latency of requests with a body separately for each range of sizes.
	HasSizeClasses bool
	// HasZeroBodies makes every body zeros, which emulated disks store in almost no memory.
	// An audit then cannot detect bytes that were exchanged between or within bodies.
	HasZeroBodies bool
}

// Upload says how bodies are sent. Each zero field has its default.
type Upload struct {
	MultipartThreshold int64 // a larger body is sent in parts; default 64 MiB
	PartSize           int64 // default 5 MiB, the least that S3 allows
	PartConcurrency    int   // parts of one body in flight; default 1
}

func (u Upload) getMultipartThreshold() int64 { return cmp.Or(u.MultipartThreshold, 64<<20) }

func (u Upload) getPartSize() int64 { return cmp.Or(u.PartSize, 5<<20) }

// getResultName returns the name under which a request with a body of byteCount bytes is reported.
func (w *Workload) getResultName(operation Operation, byteCount int64) Operation {
	switch {
	case !w.HasSizeClasses || !slices.Contains([]Operation{Put, Get, GetVersion}, operation):
		return operation
	case byteCount <= 1<<20:
		return operation + SmallSizeClass
	case byteCount <= 8<<20:
		return operation + " 1-8M"
	}
	return operation + " 8M+"
}

// Small is 1 KiB bodies, with 80% writes and deletes in the traffic.
func Small() Workload {
	return Workload{
		Name: "small", StoredSizes: Sizes{Median: 1 << 10}, TrafficSizes: Sizes{Median: 1 << 10},
		MarkerShare: 0.1, TieredShare: 0.01, HotShare: 0.3,
		Mix: Mix{Put: 56, PutMarker: 10, DeleteVersion: 14, Get: 12, GetVersion: 4, Head: 3.97, List: 0.03},
	}
}

// Archive is log-normal sizes with a mean of about 760 KB, under small writes and range reads.
func Archive() Workload {
	return Workload{
		Name:         "archive",
		StoredSizes:  Sizes{Median: 43_000, Sigma: 2.4, Min: 1 << 10, Max: 4 << 30},
		TrafficSizes: Sizes{Median: 4 << 10, Sigma: 1.2, Min: 1 << 10, Max: 1 << 20},
		MarkerShare:  0.02, MultipartShare: 0.005, TieredShare: 0.1, HotShare: 0.3,
		Mix: Mix{Put: 48, PutMarker: 4, DeleteVersion: 4, GetRange: 38, Head: 5.9, List: 0.1},
	}
}

// ArchiveFull is Archive under traffic that has the stored sizes, half of it reads of whole versions.
func ArchiveFull() Workload {
	workload := Archive()
	workload.Name, workload.TrafficSizes, workload.HasSizeClasses = "archive-full", workload.StoredSizes, true
	workload.Mix = Mix{Put: 44, PutMarker: 3, DeleteVersion: 3, GetVersion: 49.9, List: 0.1}
	return workload
}

// Mixed has every kind of version and operation, with a mean size of about 12 KB.
func Mixed() Workload {
	sizes := Sizes{Median: 2 << 10, Sigma: 1.6, Min: 16, Max: 2 << 20}
	return Workload{
		Name: "mixed", StoredSizes: sizes, TrafficSizes: sizes,
		MarkerShare: 0.1, MultipartShare: 0.02, TaggedShare: 0.1, LockedShare: 0.05, TieredShare: 0.05, HotShare: 0.3,
		Mix: Mix{
			Put: 30, PutMultipart: 2, Copy: 3, PutMarker: 8, DeleteVersion: 14, PutTags: 4,
			Get: 16, GetVersion: 8, GetRange: 4, GetTags: 4, Head: 6, List: 1,
		},
	}
}

// FindWorkload returns the predefined workload with the given name.
func FindWorkload(name string) (Workload, error) {
	bodiless := Small()
	bodiless.Name, bodiless.MarkerShare, bodiless.TieredShare = "bodiless", 0.5, 1
	deep := Small()
	deep.Name, deep.VersionsPerKey = "deep", 100_000
	var names []string
	for _, workload := range []Workload{Small(), Archive(), ArchiveFull(), Mixed(), bodiless, deep} {
		if strings.EqualFold(strings.TrimSpace(name), workload.Name) {
			return workload, nil
		}
		names = append(names, workload.Name)
	}
	return Workload{}, fmt.Errorf("unknown workload %q, expected one of %s", name, strings.Join(names, ", "))
}

// drawVersionCount is a Pareto distribution that has mean 3 when capped at 1,000.
func (w *Workload) drawVersionCount(random *rand.Rand) int64 {
	if w.VersionsPerKey > 0 {
		return w.VersionsPerKey
	}
	return int64(min(math.Pow(1-random.Float64(), -1/1.39), 1000))
}

// drawKeyIndex inverts the continuous Zipf distribution, which needs no table.
func (w *Workload) drawKeyIndex(random *rand.Rand, keyCount uint32) uint32 {
	if random.Float64() >= w.HotShare {
		return random.Uint32N(keyCount)
	}
	const exponent = 1 - 1.1
	tail := math.Pow(float64(keyCount)+1, exponent)
	return min(uint32(math.Pow(1-random.Float64()*(1-tail), 1/exponent)), keyCount) - 1
}
