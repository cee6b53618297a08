package s3api

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// BenchmarkAuthorization times all of a request's authorization, in a random one of 10,000 buckets, so that its policy is not in a CPU cache.
func BenchmarkAuthorization(b *testing.B) {
	const denyBucket = `'Effect':'Deny','Principal':'*','Resource':['arn:aws:s3:::BUCKET','arn:aws:s3:::BUCKET/*'],`
	const bucketPolicy = `'Effect':'Allow','Principal':{'AWS':'arn:aws:iam::000000000000:user/studio'},'Action':'s3:Get*','Resource':'arn:aws:s3:::BUCKET/shared/*.mov'},{` +
		denyBucket + `'Action':'s3:*','Condition':{'NotIpAddress':{'aws:SourceIp':['10.0.0.0/8','192.0.2.0/24']}}},{` +
		denyBucket + `'Action':'s3:*','Condition':{'NumericLessThan':{'s3:TlsVersion':1.2}}},{` +
		denyBucket + `'Action':'s3:PutObject*','Condition':{'NumericGreaterThan':{'s3:object-lock-remaining-retention-days':3650}}`
	for _, hasPolicies := range []bool{false, true} {
		gateway, names := newTestGateway(Config{}), make([]string, settings.MaxBuckets)
		gateway.commitChange(func(change *settings.Change) {
			key := clustermap.AccessKey{ID: "studio", Permission: clustermap.PermissionWrite}
			if hasPolicies {
				key.Permission, key.Policy = clustermap.PermissionNone,
					parseTestPolicy(b, `'Effect':'Allow','Action':['s3:GetObject','s3:PutObject'],'Resource':'arn:aws:s3:::bucket-*/${aws:username}/*'`)
			}
			change.PutKey(key)
		})
		for index := range names {
			gateway.commitChange(func(change *settings.Change) {
				names[index] = fmt.Sprint("bucket-", index)
				bucket := clustermap.Bucket{ID: clustermap.BucketID(10 + index), Name: names[index]}
				if hasPolicies {
					bucket.Access.Policy = parseTestPolicy(b, strings.ReplaceAll(bucketPolicy, "BUCKET", bucket.Name))
				}
				change.PutBucket(bucket)
			})
		}
		gateway.cached.Store(gateway.committed.Load())
		for _, method := range []string{http.MethodGet, http.MethodPut} {
			b.Run(fmt.Sprintf("%s/policies=%t", method, hasPolicies), func(b *testing.B) { runAuthorizations(b, gateway, method, names) })
		}
	}
}

func runAuthorizations(b *testing.B, gateway *testGateway, method string, bucketNames []string) {
	httpRequest, attributes := newTestRequest(method, "/videos/studio/take.mov", ""), &record.Mutable{}
	r := &request{Request: httpRequest, original: httpRequest, bucketName: "videos", key: "studio/take.mov"}
	r.route, r.identity.Principal = gateway.handler.routes.findRoute(r), auth.Principal{Key: gateway.GetSettings().GetKey("studio")}
	b.ReportAllocs()
	for b.Loop() {
		r.bucketName = bucketNames[rand.IntN(len(bucketNames))]
		err := gateway.handler.authorizeRequest(r)
		if err == nil && method == http.MethodPut {
			err = r.access.authorizeAttributes(b.Context(), attributes)
		}
		if err == nil {
			_, _, err = r.access.Authorize(b.Context(), false)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
