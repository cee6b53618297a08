package s3api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

type tagXML struct{ Key, Value string }

type taggingXML struct {
	TagSet tagSetXML `s3:"required"`
}

type tagSetXML struct{ Tag []tagXML }

func newTagsXML(tags []clustermap.Pair) []tagXML {
	var elements []tagXML
	for _, tag := range tags {
		elements = append(elements, tagXML{tag.Name, tag.Value})
	}
	return elements
}

// convertTags validates tags and sorts them by key.
func convertTags(elements []tagXML, maxCount int) ([]clustermap.Pair, error) {
	if len(elements) > maxCount {
		return nil, errInvalidTag.withMessage("There are %d tags; the limit is %d.", len(elements), maxCount)
	}
	var tags []clustermap.Pair
	for _, element := range elements {
		if element.Key == "" || !isValidTagText(element.Key, maxTagKeyLength) || !isValidTagText(element.Value, maxTagValueLength) {
			return nil, errInvalidTag.withMessage("Tag %.128q needs a key of 1 to %d and a value of at most %d characters, without control characters.",
				element.Key, maxTagKeyLength, maxTagValueLength)
		}
		tag := clustermap.Pair{Name: element.Key, Value: element.Value}
		index, found := slices.BinarySearchFunc(tags, tag, comparePairNames)
		if found {
			return nil, errInvalidTag.withMessage("The tag key %q occurs twice.", tag.Name)
		}
		tags = slices.Insert(tags, index, tag)
	}
	return tags, nil
}

func isValidTagText(text string, maxLength int) bool {
	return isXMLText(text) && utf8.RuneCountInString(text) <= maxLength && !strings.ContainsFunc(text, unicode.IsControl)
}

func parseTaggingHeader(text string) ([]clustermap.Pair, error) {
	if text == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, errInvalidArgument.withMessage("x-amz-tagging must be a URL query string: %v.", err)
	}
	var elements []tagXML
	for key, values := range query {
		for _, value := range values {
			elements = append(elements, tagXML{key, value})
		}
	}
	return convertTags(elements, maxObjectTags)
}

func (h *Handler) readTags(r *request, maxCount int) ([]clustermap.Pair, error) {
	var document taggingXML
	if err := h.readXML(r, maxSmallDocumentBytes, "Tagging", &document); err != nil {
		return nil, err
	}
	return convertTags(document.TagSet.Tag, maxCount)
}

func (r *request) writeTags(tags []clustermap.Pair) error {
	var document taggingXML
	document.TagSet.Tag = newTagsXML(tags)
	return r.writeXML("Tagging", document)
}

func (h *Handler) getBucketTagging(r *request) error {
	if len(r.bucket.Tags) == 0 {
		return errNoSuchTagSet
	}
	return r.writeTags(r.bucket.Tags)
}

func (h *Handler) putBucketTagging(r *request) error {
	tags, err := h.readTags(r, maxBucketTags)
	if err != nil {
		return err
	}
	return h.storeBucketTags(r, tags)
}

func (h *Handler) deleteBucketTagging(r *request) error { return h.storeBucketTags(r, nil) }

func (h *Handler) storeBucketTags(r *request, tags []clustermap.Pair) error {
	return h.updateBucket(r, http.StatusNoContent, func(bucket *clustermap.Bucket) error {
		bucket.Tags = tags
		return nil
	})
}

func (h *Handler) getObjectTagging(r *request) error {
	version, err := h.findRequestedVersion(r)
	if err != nil {
		return err
	}
	return r.writeTags(version.Tags)
}

func (h *Handler) putObjectTagging(r *request) error {
	tags, err := h.readTags(r, maxObjectTags)
	if err == nil {
		err = r.access.authorizeAttributes(r.Context(), &record.Mutable{Tags: tags})
	}
	if err != nil {
		return err
	}
	return h.updateVersion(r, http.StatusOK, &catalog.UpdateRequest{Tags: &tags})
}

func (h *Handler) deleteObjectTagging(r *request) error {
	return h.updateVersion(r, http.StatusNoContent, &catalog.UpdateRequest{Tags: new([]clustermap.Pair)})
}
