package survey

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/bench/target"
)

// client makes the requests of one sample, on a key of its own. After its first error it makes no more.
type client struct {
	ctx         context.Context
	cluster     *target.Poolstore
	conn        *s3client.Conn
	bucket, key string
	err         error
}

func (s *Survey) newClient(ctx context.Context, key string) *client {
	endpoint, err := s3client.ParseEndpoint(s.Session.Endpoints[rand.IntN(len(s.Session.Endpoints))])
	return &client{
		ctx,
		s.Cluster,
		s3client.NewConn(endpoint, s.Session.Credentials, s.Session.Timeout),
		"survey",
		key,
		err,
	}
}

func (c *client) attempt(description string, action func() error) {
	c.err = cmp.Or(c.err, c.ctx.Err())
	if c.err != nil {
		return
	}
	if err := action(); err != nil {
		c.err = fmt.Errorf("%s: %w", description, err)
	}
}

// parseFields parses "name=value&name", whose values are not escaped.
func parseFields(text string) (fields []s3client.Field) {
	for pair := range strings.FieldsFuncSeq(text, func(char rune) bool { return char == '&' }) {
		name, value, _ := strings.Cut(pair, "=")
		fields = append(fields, s3client.Field{Name: name, Value: value})
	}
	return fields
}

// buildRequest parses line, which is "METHOD" or "METHOD QUERY", and headers of the form "name=value".
func (c *client) buildRequest(line, key string, headers []string) s3client.Request {
	method, query, _ := strings.Cut(line, " ")
	return s3client.Request{
		Method:  method,
		Bucket:  c.bucket,
		Key:     key,
		Query:   parseFields(query),
		Headers: parseFields(strings.Join(headers, "&")),
	}
}

// exchangeDocument sends document to key, or to the bucket if key is empty, and returns the response's document.
func (c *client) exchangeDocument(line, key, document string, headers ...string) (response []byte) {
	c.attempt(line+" "+key, func() (err error) {
		response, err = c.conn.Exchange(c.buildRequest(line, key, headers), document)
		if code := s3client.FindText(response, "Code"); err == nil && code != "" {
			return fmt.Errorf("the response contains the error %s", code)
		}
		return err
	})
	return response
}

// transferBody sends a body of size bytes and discards the response's body.
func (c *client) transferBody(line, key string, size int64, headers ...string) (etag, versionID string) {
	c.attempt(line+" "+key, func() error {
		request := c.buildRequest(line, key, headers)
		request.Body, request.BodyLength = rand.NewChaCha8([32]byte{}), size
		response, err := c.conn.Do(&request)
		if err == nil {
			etag, versionID = string(response.GetHeader("etag")), string(response.GetHeader("x-amz-version-id"))
			_, err = io.Copy(io.Discard, response)
		}
		return err
	})
	return etag, versionID
}

func (c *client) runCommand(command string) {
	c.attempt(command, func() error {
		_, err := c.cluster.Run(c.ctx, strings.Fields(command)...)
		return err
	})
}

// timeCommand returns the table row of a command that can run only once.
func (c *client) timeCommand(command string) string {
	return fmt.Sprintf("poolstore %s\t%.1f, once\n", command, measureMilliseconds(func() { c.runCommand(command) }))
}

// createBucket creates a bucket with Object Lock and directs later requests to it.
func (c *client) createBucket(name string) {
	c.bucket = name
	c.exchangeDocument("PUT", "", "", "x-amz-bucket-object-lock-enabled=true")
}

func (c *client) getCopySourceHeader() string { return "x-amz-copy-source=" + c.bucket + "/" + c.key }

// putVersions stores count small versions and returns the document that deletes them.
func (c *client) putVersions(count int, getKey func(index int) string) string {
	var objects strings.Builder
	for index := range count {
		_, versionID := c.transferBody("PUT", getKey(index), smallBytes)
		fmt.Fprintf(&objects, "<Object><Key>%s</Key><VersionId>%s</VersionId></Object>", getKey(index), versionID)
	}
	return "<Delete>" + objects.String() + "</Delete>"
}

func (c *client) getSameKey(int) string           { return c.key }
func (c *client) getNumberedKey(index int) string { return fmt.Sprintf("%s/%d", c.key, index) }

// createUpload returns the query parameter that names a new upload.
func (c *client) createUpload() string {
	return "uploadId=" + s3client.FindText(c.exchangeDocument("POST uploads", c.key, ""), "UploadId")
}

// uploadParts creates an upload with count parts. It also returns the document that completes it.
func (c *client) uploadParts(count int, size int64) (upload, document string) {
	upload = c.createUpload()
	var parts strings.Builder
	for number := 1; number <= count; number++ {
		etag, _ := c.transferBody(fmt.Sprintf("PUT partNumber=%d&%s", number, upload), c.key, size)
		fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, etag)
	}
	return upload, "<CompleteMultipartUpload>" + parts.String() + "</CompleteMultipartUpload>"
}
