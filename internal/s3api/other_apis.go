package s3api

import (
	"errors"
	"net/http"
	"strings"
)

// This file recognizes the APIs that clients expect on an S3 endpoint, and that poolstore lacks.
// As S3 requests they would get errors that name a wrong cause.

var (
	errEventsNotImplemented = errNotImplemented.withMessage("Event streams, as for 'mc watch', are not implemented.")
	errMinIOAdminAPI        = errNotImplemented.withMessage("MinIO's admin API is not implemented; use the poolstore command, as in 'poolstore status'.")
)

// refuseOtherAPI precedes authentication, which fails because minio-go does not sort the values of events when it signs them.
func refuseOtherAPI(r *request) error {
	if r.key == "" && r.Method == http.MethodGet && r.query.Has("events") {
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
