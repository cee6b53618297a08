package s3api

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/record"
)

type objectChecksumXML struct {
	Value        *elementXML
	ChecksumType string
}

type objectPartXML struct {
	PartNumber uint16
	Size       int64
	Checksum   *elementXML
}

type objectPartsXML struct {
	PartsCount           int
	PartNumberMarker     int
	NextPartNumberMarker uint16
	MaxParts             int
	IsTruncated          bool
	Part                 []objectPartXML
}

func (h *Handler) getObjectAttributes(r *request) error {
	names := splitList(r.Header["X-Amz-Object-Attributes"]...)
	if len(names) == 0 {
		return errInvalidRequest.withMessage("The x-amz-object-attributes header is missing or empty.")
	}
	if err := r.access.require(r.Context(), readObject(iam.GetObjectAttributes).orVersion(iam.GetObjectVersionAttributes)); err != nil {
		return err
	}
	version, err := h.findRequestedVersion(r)
	if err != nil {
		return err
	}
	var result struct {
		ETag         string `xml:",omitempty"`
		Checksum     *objectChecksumXML
		ObjectParts  *objectPartsXML
		StorageClass string `xml:",omitempty"`
		ObjectSize   *int64
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		switch name {
		case "ETag":
			result.ETag = version.ETag()
		case "Checksum":
			value := getVersionChecksum(&version.Immutable)
			result.Checksum = &objectChecksumXML{newChecksumElement(value, len(version.Parts)), formatChecksumType(value)}
		case "ObjectParts":
			if result.ObjectParts, err = newObjectPartsXML(r, version); err != nil {
				return err
			}
		case "StorageClass":
			result.StorageClass = getStorageClass(&version.Mutable)
		case "ObjectSize":
			result.ObjectSize = &version.Size
		default:
			return errInvalidArgument.withMessage("%q is not an object attribute.", name)
		}
	}
	r.setHeader("Last-Modified", formatHTTPTime(time.Unix(0, version.ModTime)))
	return r.writeXML("GetObjectAttributesResponse", &result)
}

// newObjectPartsXML returns nil unless version is multipart.
func newObjectPartsXML(r *request, version *catalog.Version) (page *objectPartsXML, err error) {
	if len(version.Parts) == 0 {
		return nil, nil
	}
	page = &objectPartsXML{PartsCount: len(version.Parts)}
	if page.MaxParts, err = parsePageSize("x-amz-max-parts", r.getHeader("X-Amz-Max-Parts")); err != nil {
		return nil, err
	}
	if page.PartNumberMarker, err = parseCount("x-amz-part-number-marker", r.getHeader("X-Amz-Part-Number-Marker"), 0); err != nil {
		return nil, err
	}
	for index, part := range version.Parts {
		number := uint16(index + 1)
		if int(number) <= page.PartNumberMarker {
			continue
		}
		page.IsTruncated = len(page.Part) == page.MaxParts
		if page.IsTruncated {
			break
		}
		value := record.Checksum{Algorithm: version.Checksum.Algorithm, Value: part.Checksum}
		page.Part = append(page.Part, objectPartXML{number, part.Size, newChecksumElement(value, 0)})
		page.NextPartNumberMarker = number
	}
	return page, nil
}
