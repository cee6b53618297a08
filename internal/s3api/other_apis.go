package s3api

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
)

// This file recognizes the APIs that clients expect on an S3 endpoint, and that poolstore lacks.
// As S3 requests they would get errors that name a wrong cause.

var (
	errSTSNotImplemented    = errNotImplemented.withMessage("STS is not implemented; use an access key from 'poolstore key create'.")
	errEventsNotImplemented = errNotImplemented.withMessage("Event streams, as for 'mc watch', are not implemented.")
	errMinIOAdminAPI        = errNotImplemented.withMessage("MinIO's admin API is not implemented; use the poolstore command, as in 'poolstore status'.")
)

// refuseOtherAPI precedes authentication, which these requests would fail: STS has its own
// credential scope, and minio-go does not sort the values of events when it signs them.
func refuseOtherAPI(r *request) error {
	switch {
	case r.bucketName == "" && (r.query.Has("Action") ||
		r.Method == http.MethodPost && strings.HasPrefix(r.getHeader("Content-Type"), "application/x-www-form-urlencoded")):
		return errSTSNotImplemented
	case r.key == "" && r.Method == http.MethodGet && r.query.Has("events"):
		return errEventsNotImplemented
	}
	return nil
}

// explainMinIOAdminPath replaces the error of a request to MinIO's admin API, whose paths are keys if a bucket is named minio.
func explainMinIOAdminPath(r *request, err error) error {
	if r.bucketName == "minio" && strings.HasPrefix(r.key, "admin/v") && errors.Is(err, errNoSuchBucket) {
		return errMinIOAdminAPI
	}
	return err
}

// writeSTSError sends response in the document of AWS's query protocol.
func (r *request) writeSTSError(response apiError) error {
	return r.writeXMLWithStatus(response.status, xml.Name{Space: "https://sts.amazonaws.com/doc/2011-06-15/", Local: "ErrorResponse"}, struct {
		Type      string `xml:"Error>Type"`
		Code      string `xml:"Error>Code"`
		Message   string `xml:"Error>Message"`
		RequestID string `xml:"RequestId"`
	}{"Sender", response.code, response.message, r.id})
}
