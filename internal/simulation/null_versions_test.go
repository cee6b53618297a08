package simulation

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// overwriter is the only client of one key in a bucket whose versioning is off or
// suspended. Each write replaces the null version, wherever a move has left it.
type overwriter struct {
	*cluster
	bucket, key string
	random      *rand.Rand
	// acknowledged is the last acknowledged body, empty after a delete. A write
	// with an unknown outcome may take effect at any later time.
	acknowledged string
	unknown      []string
	overwritten  string // the acknowledged body before that
	// Each write is sent as an SDK's retry. withheld has the first attempts of the acknowledged ones, which a paused
	// node may still receive at any time, on a connection that seems open.
	callCount int
	withheld  []withheldAttempt
}

type withheldAttempt struct {
	call         int
	method, body string
	startTime    time.Time
}

func (c *cluster) createOverwriters() (overwriters []*overwriter) {
	for index, versioning := range []clustermap.Versioning{clustermap.VersioningOff, clustermap.VersioningSuspended} {
		bucket := fmt.Sprint("overwritten-", index)
		require.NoError(c.test, c.getAgent().CreateBucket(c.ctx, clustermap.Bucket{Name: bucket, Versioning: versioning}))
		for _, key := range []string{"a/", "b//c"} {
			overwriters = append(overwriters,
				&overwriter{cluster: c, bucket: bucket, key: key, random: rand.New(rand.NewPCG(c.random.Uint64(), 0))})
		}
	}
	return overwriters
}

func (w *overwriter) sendRequest(request s3client.Request, body string) ([]byte, error) {
	endpoint := s3client.Endpoint{Address: w.servers[w.random.IntN(len(w.servers))].getEndpoint(), Dial: w.dialEndpoint}
	conn := s3client.NewConn(endpoint, s3client.Credentials{AccessKey: accessKey, SecretKey: secretKey}, 30*time.Second)
	defer conn.Close()
	request.Bucket = w.bucket
	return conn.Exchange(request, body)
}

func (w *overwriter) sendAttempt(write withheldAttempt, number int) error {
	_, err := w.sendRequest(s3client.Request{Method: write.method, Key: w.key, Headers: []s3client.Field{
		{Name: "amz-sdk-invocation-id", Value: fmt.Sprint(write.call)}, {Name: "amz-sdk-request", Value: fmt.Sprint("attempt=", number)},
	}}, write.body)
	return err
}

// sendLateAttempt requires that the first attempt of a random earlier write fails.
func (w *overwriter) sendLateAttempt() {
	const maxDelay = 15 * time.Minute // after which a node would refuse the original signature
	w.withheld = slices.DeleteFunc(w.withheld, func(write withheldAttempt) bool { return time.Since(write.startTime) > maxDelay })
	if len(w.withheld) == 0 {
		return
	}
	if write := w.withheld[w.random.IntN(len(w.withheld))]; w.sendAttempt(write, 1) == nil {
		w.test.Errorf("%s/%s has applied the first attempt of call %d at %v, after its retry", w.bucket, w.key, write.call, time.Now())
	}
}

func (w *overwriter) sendWrite(method, body string) {
	w.callCount++
	write := withheldAttempt{w.callCount, method, body, time.Now()}
	if err := w.sendAttempt(write, 2); err == nil {
		w.overwritten, w.acknowledged, w.withheld = w.acknowledged, body, append(w.withheld, write)
	} else if !errors.Is(err, s3client.ErrNotSent) {
		w.unknown = append(w.unknown, body)
	}
}

func (w *overwriter) run(ctx context.Context) {
	for sequence := 0; ctx.Err() == nil; sequence++ {
		method, body := http.MethodPut, fmt.Sprint("write ", sequence)
		if w.random.IntN(3) == 0 {
			method, body = http.MethodDelete, ""
		}
		w.sendWrite(method, body)
		time.Sleep(time.Duration(w.random.Int64N(int64(2 * time.Second))))
		w.sendLateAttempt()
		_ = w.checkBody() // a fault may fail the read
		w.checkCommonPrefix()
		w.checkStaleCondition()
	}
}

// checkCommonPrefix lists the bucket with a delimiter. The key is the only one under its first two bytes.
func (w *overwriter) checkCommonPrefix() {
	query := []s3client.Field{{Name: "delimiter", Value: "/"}, {Name: "list-type", Value: "2"}}
	listing, err := w.sendRequest(s3client.Request{Method: http.MethodGet, Query: query}, "")
	isListed := bytes.Contains(listing, []byte("<Prefix>"+w.key[:2]+"</Prefix>"))
	explains := func(body string) bool { return isListed == (body != "") }
	if err == nil && !explains(w.acknowledged) && !slices.ContainsFunc(w.unknown, explains) {
		w.test.Errorf("%s/%s has the body %q, but its prefix is listed: %t", w.bucket, w.key, w.acknowledged, isListed)
	}
}

// checkStaleCondition requires that a write conditional on an overwritten body fails.
func (w *overwriter) checkStaleCondition() {
	headers := []s3client.Field{{Name: "if-match", Value: fmt.Sprintf(`"%x"`, md5.Sum([]byte(w.overwritten)))}}
	_, err := w.sendRequest(s3client.Request{Method: http.MethodPut, Key: w.key, Headers: headers}, "conditional")
	if status := s3client.GetStatus(err); err == nil ||
		status/100 == 4 && status != http.StatusPreconditionFailed && status != http.StatusNotFound {
		w.test.Errorf("a write of %s/%s conditional on the overwritten body %q returned: %v", w.bucket, w.key,
			w.overwritten, err)
	}
}

// checkBody fails the test for a wrong body, and returns an error if it cannot read one.
func (w *overwriter) checkBody() error {
	body, err := w.sendRequest(s3client.Request{Method: http.MethodGet, Key: w.key}, "")
	if s3client.GetStatus(err) == http.StatusNotFound {
		body, err = nil, nil
	}
	if err == nil && string(body) != w.acknowledged && !slices.Contains(w.unknown, string(body)) {
		w.test.Errorf("%s/%s has the body %q at %v, expected %q or one of %q", w.bucket, w.key, body, time.Now(),
			w.acknowledged, w.unknown)
	}
	return err
}

// checkFinalState returns the key's number of versions, which is at most one.
func (w *overwriter) checkFinalState() int64 {
	w.sendLateAttempt()
	var listing []byte
	w.waitUntil("an overwritten key is read", func() (err error) {
		query := []s3client.Field{{Name: "prefix", Value: w.key}, {Name: "versions"}}
		listing, err = w.sendRequest(s3client.Request{Method: http.MethodGet, Query: query}, "")
		return errors.Join(err, w.checkBody())
	})
	versionCount := bytes.Count(listing, []byte("<VersionId>"))
	require.LessOrEqual(w.test, versionCount, 1, "%s", listing)
	return int64(versionCount)
}
