package importer

import (
	"cmp"

	"github.com/poolstore/poolstore/internal/importer/source"
)

// ClassTotal counts the versions of one storage class.
type ClassTotal struct {
	Versions int64 `json:"versions"`
	Bytes    int64 `json:"bytes"`
}

// Survey is what a comparison has found at the source.
type Survey struct {
	Keys     int64 `json:"keys"`
	Versions int64 `json:"total_versions"` // with the markers
	Markers  int64 `json:"markers"`
	Bytes    int64 `json:"total_bytes"`
	// The source reads tiered bodies from elsewhere, which may be slow, cost money or fail.
	TieredVersions int64                 `json:"tiered_versions"`
	TieredBytes    int64                 `json:"tiered_bytes"`
	StorageClasses map[string]ClassTotal `json:"storage_classes"`
	// HeadVersions have tags and locks that the listing does not show. Each later pass sends a request for each.
	HeadVersions int64 `json:"versions_needing_head"`
	// EncryptedVersions are those that the listing shows as encrypted, which only MinIO's does.
	EncryptedVersions int64 `json:"encrypted_versions,omitempty"`
}

func (s *Survey) addSurvey(other *Survey) {
	s.Keys, s.Versions = s.Keys+other.Keys, s.Versions+other.Versions
	s.Markers, s.Bytes = s.Markers+other.Markers, s.Bytes+other.Bytes
	s.TieredVersions, s.TieredBytes = s.TieredVersions+other.TieredVersions, s.TieredBytes+other.TieredBytes
	s.HeadVersions += other.HeadVersions
	s.EncryptedVersions += other.EncryptedVersions
	for class, total := range other.StorageClasses {
		s.addToClass(class, total)
	}
}

func (s *Survey) addToClass(class string, added ClassTotal) {
	if s.StorageClasses == nil {
		s.StorageClasses = map[string]ClassTotal{}
	}
	total := s.StorageClasses[class]
	s.StorageClasses[class] = ClassTotal{total.Versions + added.Versions, total.Bytes + added.Bytes}
}

// addVersions counts the versions of one key.
func (s *Survey) addVersions(versions []source.Version) {
	s.Keys, s.Versions = s.Keys+int64(min(len(versions), 1)), s.Versions+int64(len(versions))
	for index := range versions {
		version := &versions[index]
		if version.IsMarker {
			s.Markers++
			continue
		}
		class := cmp.Or(version.StorageClass, "STANDARD")
		s.addToClass(class, ClassTotal{1, version.Size})
		if s.Bytes += version.Size; class != "STANDARD" && class != "REDUCED_REDUNDANCY" {
			s.TieredVersions, s.TieredBytes = s.TieredVersions+1, s.TieredBytes+version.Size
		}
		if version.Attributes == nil {
			s.HeadVersions++
		}
		if version.IsEncrypted {
			s.EncryptedVersions++
		}
	}
}
